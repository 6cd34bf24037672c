//! Which bucket holds a name.
//!
//! Each bucket has its own rate limits. So a job may spread its intermediates over scratch buckets,
//! by a hash of the name. They have the same names there, `_work/JOB/...`, from the bucket's root.

use std::slice;
use std::sync::{Arc, OnceLock};

use futures::future::BoxFuture;
use skysort_core::names::FLAGS;

use super::{Backend, Fault, Location, Stores};

/// A folder in one bucket, or on this machine.
#[derive(Clone)]
pub(super) struct Stripe {
    pub backend: Arc<dyn Backend>,
    /// Why old versions cannot be deleted, once the bucket has refused that.
    pub versions_stay: Arc<OnceLock<String>>,
    folder: String,
    is_scratch: bool,
}

impl Stripe {
    pub fn open(stores: &Stores, folder: &Location) -> Self {
        let folder = folder.as_folder();
        Self {
            backend: (stores.backends)(&folder),
            versions_stay: Arc::default(),
            folder: folder.to_string(),
            is_scratch: false,
        }
    }

    pub fn scratch(stores: &Stores, bucket: &str) -> Self {
        Self {
            is_scratch: true,
            ..Self::open(stores, &Location::bucket(bucket))
        }
    }

    /// The answer to a read, or `if_gone` from a scratch bucket that has been deleted. Such a
    /// bucket reads as empty, so that the jobs which used it can still be cancelled.
    pub fn read<'a, T: Send + 'a>(
        &'a self,
        read: BoxFuture<'a, Result<T, Fault>>,
        if_gone: fn() -> Result<T, Fault>,
    ) -> BoxFuture<'a, Result<T, Fault>> {
        if !self.is_scratch {
            return read;
        }
        Box::pin(async move {
            match read.await {
                Err(Fault::NoBucket) => if_gone(),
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
    pub home: Stripe,
    pub scratch: Vec<Stripe>,
    /// What the names that are spread start with.
    pub scratch_prefix: String,
}

impl Stripes {
    /// Those that may hold names that start with `prefix`. A prefix that is shorter than the
    /// scratch buckets' leads only to the home folder, so that no listing or deletion reaches
    /// another job's objects.
    pub fn under(&self, prefix: &str) -> &[Stripe] {
        match prefix.strip_prefix(&self.scratch_prefix) {
            _ if self.scratch.is_empty() => slice::from_ref(&self.home),
            None => slice::from_ref(&self.home),
            // Flags are few, and are listed often.
            Some(rest) if rest.starts_with(FLAGS) => &self.scratch[..1],
            Some(_) => &self.scratch,
        }
    }

    pub fn of(&self, name: &str) -> &Stripe {
        match self.under(name) {
            [only] => only,
            stripes => &stripes[position(name, stripes.len())],
        }
    }
}

/// Part of the stored format: a job that is resumed must find its objects.
fn position(name: &str, stripes: usize) -> usize {
    // The cells of a series take the buckets in turn. Every merger reads all of a batch's runs, so
    // the bucket that had the most of them would set the pace.
    let cell =
        (name.rsplit_once('/')).and_then(|(series, cell)| Some((series, cell.parse().ok()?)));
    let (hashed, turn): (_, usize) = cell.unwrap_or((name, 0));
    // A CRC is linear, so names that count up would fall into patterns. Multiplying by 2^32 / φ
    // breaks them.
    let hash = crc32fast::hash(hashed.as_bytes()).wrapping_mul(0x9e37_79b1);
    (((u64::from(hash) * stripes as u64) >> 32) as usize + turn) % stripes
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_series_is_spread_evenly() {
        for stripes in [2, 3, 8, 40] {
            let mut counts = vec![0; stripes];
            for cell in 0..200 * stripes {
                counts[position(&format!("_work/0123456789ab/runs-0/{cell:08}"), stripes)] += 1;
            }
            assert_eq!(counts, vec![200; stripes]);
        }
    }
}
