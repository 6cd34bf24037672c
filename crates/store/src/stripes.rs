//! Which bucket holds a name, in each of its [homes](super::homes).
//!
//! Each bucket has its own rate limits. So a job may spread its intermediates over scratch buckets,
//! by a hash of the name. They have the same names there, `_work/JOB/...`, from the bucket's root.

use std::borrow::Cow;
use std::collections::BTreeMap;
use std::slice;
use std::sync::atomic::AtomicBool;
use std::sync::{Arc, Mutex, OnceLock};

use futures::future::BoxFuture;
use skysort_core::names::{FLAGS, HOME_MARK, Scratch};

use super::uploads::Uploads;
use super::{Backend, Fault, Location, Stores};

/// How many homes an intermediate has. With an eighth of the store dead, one name in 17 million has
/// none left.
pub(super) const HOMES: usize = 8;

/// So many merged cells in a row lie in one bucket. If that dies, one worker makes them all again, and opens their
/// sources only once.
const MERGED_TOGETHER: usize = 4;
/// What their names contain.
const MERGED: &str = "/merged-";

/// A folder in one bucket, or on this machine.
#[derive(Clone)]
pub(super) struct Stripe {
    pub backend: Arc<dyn Backend>,
    /// Why old versions cannot be deleted, once the bucket has refused that.
    pub versions_stay: Arc<OnceLock<String>>,
    /// Whether the user has been told of objects that stay.
    pub objects_stay: Arc<AtomicBool>,
    pub uploads: Arc<Uploads>,
    folder: String,
    is_scratch: bool,
}

impl Stripe {
    pub fn open(stores: &Stores, folder: &Location) -> Self {
        let folder = folder.as_folder();
        Self {
            backend: (stores.backends)(&folder),
            versions_stay: Arc::default(),
            objects_stay: Arc::default(),
            uploads: Arc::default(),
            folder: folder.to_string(),
            is_scratch: false,
        }
    }

    /// The root of `bucket`, which is one of `scratch`.
    pub fn scratch(stores: &Stores, scratch: &Scratch, bucket: &str) -> Self {
        let stripe = Self {
            is_scratch: true,
            ..Self::open(stores, &Location::bucket(bucket))
        };
        stripe.expect_owner_of(scratch);
        stripe
    }

    pub fn expect_owner_of(&self, scratch: &Scratch) {
        if let Some(account) = &scratch.owner {
            self.backend.expect_owner(account);
        }
    }

    /// The answer to a listing or a deletion. A scratch bucket that has been deleted holds nothing.
    pub fn unless_deleted<'a, T: Default + Send + 'a>(
        &'a self,
        request: BoxFuture<'a, Result<T, Fault>>,
    ) -> BoxFuture<'a, Result<T, Fault>> {
        Box::pin(async move {
            match request.await {
                Err(Fault::NoBucket) if self.is_scratch => Ok(T::default()),
                answer => answer,
            }
        })
    }

    pub fn url(&self, name: &str) -> String {
        format!("{}{name}", self.folder)
    }
}

/// The folder itself, and the buckets that some of its names are spread over.
pub(super) struct Stripes {
    pub own: Stripe,
    /// A lone scratch bucket is followed by the folder itself, which has all the later homes.
    pub scratch: Vec<Stripe>,
    /// What the names of the job's intermediates start with, unless the folder has none or is local.
    pub work: Option<String>,
    /// The last home in which this client has written or found a name, if that is not its first.
    pub moved: Mutex<BTreeMap<String, usize>>,
    /// Whether a reader has begun to search the later homes of a name that its first home lacks.
    pub has_searched: tokio::sync::Mutex<bool>,
    /// Those of the folder's [standby](super::Store::standby).
    pub standby: OnceLock<Arc<Self>>,
}

/// One place where an object may lie.
pub(super) struct Home<'a> {
    pub stripe: &'a Stripe,
    pub name: Cow<'a, str>,
}

impl Home<'_> {
    pub fn url(&self) -> String {
        self.stripe.url(&self.name)
    }
}

impl Stripes {
    /// Those that may hold names that start with `prefix`. A prefix that is shorter than the
    /// scratch buckets' leads only to the folder itself, so that no listing or deletion reaches
    /// another job's objects.
    pub fn under(&self, prefix: &str) -> &[Stripe] {
        match (self.work.as_ref()).and_then(|work| prefix.strip_prefix(work)) {
            _ if self.scratch.is_empty() => slice::from_ref(&self.own),
            None => slice::from_ref(&self.own),
            // Flags are few, and are listed often.
            Some(rest) if rest.starts_with(FLAGS) => &self.scratch[..1],
            Some(_) => &self.scratch,
        }
    }

    /// Whether `name` has more homes than one.
    pub fn has_homes(&self, name: &str) -> bool {
        self.work
            .as_ref()
            .is_some_and(|work| name.starts_with(work))
    }

    /// Those that may be the first home of a name that starts with `prefix`.
    pub fn first_homes(&self, prefix: &str) -> &[Stripe] {
        match self.under(prefix) {
            [lone, own] if !own.is_scratch => slice::from_ref(lone),
            stripes => stripes,
        }
    }

    /// The one with the home of `name` that has this `number`.
    pub fn stripe(&self, name: &str, number: usize) -> &Stripe {
        match self.under(name) {
            [only] => only,
            [lone, own] if !own.is_scratch => [lone, own][number.min(1)],
            stripes => &stripes[position(name, number, stripes.len())],
        }
    }

    /// That home.
    pub fn home<'a>(&'a self, name: &'a str, number: usize) -> Home<'a> {
        let stripe = self.stripe(name, number);
        let name = match number {
            0 => name.into(),
            _ => format!("{name}{HOME_MARK}{number}").into(),
        };
        Home { stripe, name }
    }
}

/// Part of the stored format: a job that is resumed must find its objects.
fn position(name: &str, home: usize, stripes: usize) -> usize {
    // The cells of a series take the buckets in turn. Every merger reads all of a batch's runs, so
    // the bucket that had the most of them would set the pace.
    let cell =
        (name.rsplit_once('/')).and_then(|(series, cell)| Some((series, cell.parse().ok()?)));
    let (hashed, turn): (_, usize) = cell.unwrap_or((name, 0));
    let turn = match hashed.contains(MERGED) {
        true => turn / MERGED_TOGETHER,
        false => turn,
    };
    // A CRC is linear, so names that count up would fall into patterns. Multiplying by 2^32 / φ
    // breaks them.
    let hash = crc32fast::hash(hashed.as_bytes()).wrapping_mul(0x9e37_79b1);
    let first = ((u64::from(hash) * stripes as u64) >> 32) as usize + turn;
    // Later homes go round the other buckets, and then round all again. Each name starts at its own
    // place among them, so that all share the load of one that is dead.
    let skipped = match home % stripes {
        0 => 0,
        home => 1 + (usize::from(hash as u16) + turn / stripes + home) % (stripes - 1),
    };
    (first + skipped) % stripes
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn no_bucket_has_more_than_its_share_of_a_name_s_homes() {
        for stripes in [2, 3, 8, 40] {
            for cell in 0..100 {
                let name = format!("_work/0123456789ab/runs-0/{cell:08}");
                let mut counts = vec![0; stripes];
                (0..HOMES).for_each(|home| counts[position(&name, home, stripes)] += 1);
                assert_eq!(counts.into_iter().max(), Some(HOMES.div_ceil(stripes)));
            }
        }
    }

    #[test]
    fn a_series_is_spread_evenly() {
        for stripes in [2, 3, 8, 40] {
            let mut counts = vec![0; stripes];
            for cell in 0..200 * stripes {
                counts[position(&format!("_work/0123456789ab/runs-0/{cell:08}"), 0, stripes)] += 1;
            }
            assert_eq!(counts, vec![200; stripes]);
        }
    }
}
