//! Listing a folder.

use std::hash::{DefaultHasher, Hash, Hasher};
use std::ops::Range;

use futures::future::try_join_all;
use futures::{StreamExt, TryStreamExt, stream};
use skysort_core::input::InputFile;
use skysort_core::names::{JobId, Series, without_home};

use super::policy::{Backoff, Doubt, Op};
use super::stripes::Stripe;
use super::{Object, PAGE_KEYS, Page, Query, READS_OF_DAMAGE, Result, Store, StoreError};

/// How many pages of one listing are fetched side by side. They share a link, and must each end
/// within a time limit.
const PAGES_AT_ONCE: usize = 8;
/// A client that keeps many reads in flight has the link for more pages too: one for each so many
/// reads.
const READS_PER_PAGE: usize = 4;

impl Store {
    /// The page of a listing that `token` leads to, or the first. Its names are in bytewise order.
    /// It looks in one bucket only.
    pub async fn list_page(&self, query: &Query, token: Option<&str>) -> Result<Page> {
        let stripe = &self.stripes.under(&query.prefix)[0];
        self.page(stripe, query, token, false).await
    }

    /// Whether its listings have come from a store that leaves out `a/b` if there is an object `a`.
    pub fn hides_below_objects(&self) -> bool {
        self.stripes.own.backend.hides_below_objects()
    }

    /// Every object whose name starts with `prefix`, in bytewise order.
    pub async fn objects(&self, prefix: &str) -> Result<Vec<Object>> {
        let query = Query {
            prefix: prefix.to_owned(),
            ..Query::default()
        };
        self.list_until(&query, |_| false).await
    }

    /// The same, for a caller that blames a result for what it finds. Without TLS, it lists until two
    /// listings agree, or the folder is seen to keep changing.
    pub async fn objects_surely(&self, prefix: &str) -> Result<Vec<Object>> {
        let mut earlier = Vec::new();
        loop {
            let objects = self.objects(prefix).await?;
            let mut hasher = DefaultHasher::new();
            (objects.iter()).for_each(|it| (&it.path, it.bytes, &it.etag).hash(&mut hasher));
            let is_sure = !self.backend().is_plain_http() || earlier.contains(&hasher.finish());
            earlier.push(hasher.finish());
            if is_sure || earlier.len() == READS_OF_DAMAGE as usize {
                return Ok(objects);
            }
        }
    }

    /// Like [`objects_surely`](Self::objects_surely), as a job records them.
    pub async fn list_surely(&self, prefix: &str) -> Result<Vec<InputFile>> {
        let objects = self.objects_surely(prefix).await?;
        Ok(objects.into_iter().map(InputFile::from).collect())
    }

    /// The objects under `prefix` whose names lie within `names`.
    pub async fn objects_within(&self, prefix: &str, names: Range<String>) -> Result<Vec<Object>> {
        let query = Query {
            prefix: prefix.to_owned(),
            after: Some(names.start),
            ..Query::default()
        };
        let mut objects = self.list_until(&query, |it| it.path >= names.end).await?;
        objects.retain(|it| it.path < names.end);
        Ok(objects)
    }

    /// Like [`objects`](Self::objects), as a job records them.
    pub async fn list(&self, prefix: &str) -> Result<Vec<InputFile>> {
        let objects = self.objects(prefix).await?;
        Ok(objects.into_iter().map(InputFile::from).collect())
    }

    /// The first object that is `wanted`.
    pub async fn find(&self, wanted: impl Fn(&InputFile) -> bool) -> Result<Option<InputFile>> {
        let enough = |object: &Object| wanted(&object.clone().into());
        let objects = self.list_until(&Query::default(), enough).await?;
        Ok(objects.into_iter().map(InputFile::from).find(&wanted))
    }

    /// Which of `cells` are stored, in order.
    pub async fn stored(&self, job: JobId, series: Series, cells: Range<u32>) -> Result<Vec<u32>> {
        let objects = self.cells(job, series, cells).await?;
        let mut cells = Vec::from_iter(objects.into_iter().map(|(cell, _)| cell));
        cells.dedup();
        Ok(cells)
    }

    /// The objects of `cells`, in order. A part can have several editions, and one that has no
    /// records is stored as a blank.
    pub async fn cells(
        &self,
        job: JobId,
        series: Series,
        cells: Range<u32>,
    ) -> Result<Vec<(u32, Object)>> {
        let mut found = self.cells_of(job, series, cells.clone()).await?;
        if series == Series::Parts && found.chunk_by(|a, b| a.0 == b.0).count() < cells.len() {
            found.extend(self.cells_of(job, Series::Blanks, cells).await?);
            found.sort_by_key(|(cell, _)| *cell);
        }
        Ok(found)
    }

    /// Likewise, without blanks. Names are known in advance, so the pages are fetched side by side.
    pub async fn cells_of(
        &self,
        job: JobId,
        series: Series,
        cells: Range<u32>,
    ) -> Result<Vec<(u32, Object)>> {
        let stripes = self.stripes.under(&series.prefix(job)).len();
        // Stripes are not quite even, and each should still need only one page.
        let width = if stripes == 1 {
            PAGE_KEYS
        } else {
            PAGE_KEYS * stripes * 9 / 10
        };
        let end = cells.end;
        let pages: Vec<_> = cells
            .step_by(width)
            .map(|start| self.cells_in_turn(job, series, start..end.min(start + width as u32)))
            .collect();
        let at_once = PAGES_AT_ONCE
            .max(self.policy().kept_reads() / READS_PER_PAGE)
            .div_ceil(stripes);
        stream::iter(pages).buffered(at_once).try_concat().await
    }

    async fn cells_in_turn(
        &self,
        job: JobId,
        series: Series,
        cells: Range<u32>,
    ) -> Result<Vec<(u32, Object)>> {
        let prefix = series.prefix(job);
        let stripes = self.stripes.under(&prefix).len();
        // A stripe that lacks the last cell must list one name more to show that it has no others.
        let limit = match stripes {
            1 => cells.len(),
            _ => (cells.len() + 1).min(2 * cells.len() / stripes + 16),
        };
        // This sorts after the name of the cell before, whatever its extension is.
        let after = |before| format!("{}~", series.stem(job, before));
        let query = Query {
            prefix,
            after: cells.start.checked_sub(1).map(after),
            limit: Some(limit.min(PAGE_KEYS) as u32),
            delimited: false,
        };
        let last = series.stem(job, cells.end - 1);
        // A part's later editions sort before its first.
        let editions = format!("{last}-");
        let is_last = |it: &Object| it.path >= last && !it.path.starts_with(&editions);
        let objects = self.list_until(&query, is_last).await?;
        let numbered = objects
            .into_iter()
            .filter_map(|object| Some((series.cell(job, &object.path)?, object)));
        Ok(numbered.filter(|(cell, _)| cells.contains(cell)).collect())
    }

    /// Lists each stripe until it has given an object that is `enough`. What lies in a dead bucket
    /// is left out, and of an object's copies the newest is given.
    async fn list_until(
        &self,
        query: &Query,
        enough: impl Fn(&Object) -> bool,
    ) -> Result<Vec<Object>> {
        let listings = self.list_stripes(query, enough).await?;
        let found = listings.into_iter().flat_map(|(_, listing)| listing);
        let mut objects: Vec<_> = found.flatten().collect();
        if self.stripes.has_homes(&query.prefix) {
            for Object { path, .. } in &mut objects {
                self.note_listed(path);
                path.truncate(without_home(path).len());
            }
        }
        objects.sort_by(|a, b| (&a.path, a.age).cmp(&(&b.path, b.age)));
        objects.dedup_by(|later, first| later.path == first.path);
        Ok(objects)
    }

    /// What each stripe holds, under the names of its homes, or that the stripe is dead.
    pub(super) async fn list_stripes(
        &self,
        query: &Query,
        enough: impl Fn(&Object) -> bool,
    ) -> Result<Vec<(&Stripe, Result<Vec<Object>>)>> {
        self.list_stripes_as(query, enough, Some).await
    }

    /// The same, but it holds only what it `keeps` of each object. A job can have millions.
    pub(super) async fn list_stripes_as<T>(
        &self,
        query: &Query,
        enough: impl Fn(&Object) -> bool,
        keeps: impl Fn(Object) -> Option<T>,
    ) -> Result<Vec<(&Stripe, Result<Vec<T>>)>> {
        let stripes = self.stripes.under(&query.prefix);
        let list = async |stripe, may_give_up| match self
            .list_stripe(stripe, query, (&enough, &keeps), may_give_up)
            .await
        {
            listing @ (Ok(_) | Err(StoreError::Dead(..))) => Ok((stripe, listing)),
            Err(error) => Err(error),
        };
        let list_all = |may_give_up| {
            try_join_all(Vec::from_iter(
                stripes.iter().map(|it| list(it, may_give_up)),
            ))
        };
        let listings = list_all(stripes.len() > 1).await?;
        // If no bucket can be listed, the fault lies in none of them.
        match listings.iter().any(|(_, listing)| listing.is_ok()) {
            true => Ok(listings),
            false => list_all(false).await,
        }
    }

    async fn list_stripe<T>(
        &self,
        stripe: &Stripe,
        query: &Query,
        (enough, keeps): (&impl Fn(&Object) -> bool, &impl Fn(Object) -> Option<T>),
        may_give_up: bool,
    ) -> Result<Vec<T>> {
        let mut objects = Vec::new();
        let mut token = None;
        loop {
            let page = self
                .page(stripe, query, token.as_deref(), may_give_up)
                .await?;
            token = page.next.filter(|_| !page.objects.iter().any(enough));
            objects.extend(page.objects.into_iter().filter_map(keeps));
            if token.is_none() {
                return Ok(objects);
            }
        }
    }

    async fn page(
        &self,
        stripe: &Stripe,
        query: &Query,
        token: Option<&str>,
        may_give_up: bool,
    ) -> Result<Page> {
        let url = || stripe.url(&query.prefix);
        let list = || stripe.unless_deleted(stripe.backend.list(query, token));
        let doubt = may_give_up
            .then(|| Doubt::of_many(&self.stripes, &query.prefix, self.proof_for_listing()));
        let backoff = Backoff::new(self.policy()).doubting(doubt);
        let mut page = self.policy().run_with(backoff, Op::List, url, list).await?;
        // The order of the input decides the order of equal keys, so it is not left to the store.
        page.objects.sort_unstable_by(|a, b| a.path.cmp(&b.path));
        page.folders.sort_unstable();
        Ok(page)
    }
}
