//! Finding the files that can hold some keys.

use futures::future::try_join_all;
use skysort_core::dataset::Dataset;
use skysort_core::formats::manifest::{File, Manifest};
use skysort_core::input::InputFile;

use super::KeyBounds;
use crate::commit::Indexed;
use crate::driver::input::result_files;
use crate::driver::output::Output;
use crate::driver::verify::committed;
use crate::error::Result;

/// Up to so many files are looked up one by one, which is less traffic than a page of a listing.
const MOST_LOOKED_UP: usize = 200;

impl Output {
    /// The bounds that `choose` gives, and the page of the result that can hold keys within them. Its files exist, and
    /// have their sizes.
    pub(in crate::driver) async fn within(
        &self,
        choose: impl FnOnce(&Dataset) -> Result<KeyBounds>,
    ) -> Result<(KeyBounds, Dataset)> {
        let Some(indexed) = Indexed::open(&self.store).await? else {
            let (manifest, pins) = committed(self).await?;
            let mut dataset = Dataset::of_result(self.url(), &manifest).with_parts(&manifest, pins);
            let bounds = choose(&dataset)?;
            bounds.narrow(&mut dataset);
            return Ok((bounds, dataset));
        };
        let dataset = Dataset::of_result(self.url(), &indexed.overview);
        let bounds = choose(&dataset)?;
        let sections = indexed.files(&self.store, |first, last| bounds.overlap(first, last));
        let mut files = sections.await?;
        files.retain(|it| bounds.overlap(&it.first_key, &it.last_key));
        let manifest = Manifest {
            files,
            ..Manifest::clone(&indexed.overview)
        };
        let pins = match manifest.files.len() {
            ..=MOST_LOOKED_UP => {
                let found = self.look_up(&manifest.files).await?;
                result_files(&self.store, &manifest, &found)?
            }
            _ => self.check_files(&manifest).await?,
        };
        Ok((bounds, dataset.with_parts(&manifest, pins)))
    }

    /// Those of `files` that exist, in the order of a listing.
    async fn look_up(&self, files: &[File]) -> Result<Vec<InputFile>> {
        let heads = Vec::from_iter(files.iter().map(|it| self.file(&it.path)));
        let mut found = Vec::from_iter(try_join_all(heads).await?.into_iter().flatten());
        found.sort_by(|a, b| a.path.cmp(&b.path));
        Ok(found)
    }
}
