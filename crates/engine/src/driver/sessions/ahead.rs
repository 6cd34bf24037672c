//! The records that a standby has read ahead, so that it need not read them when it takes the duty.
//!
//! A copy counts only while a listing shows its ETag. So a driver finds the same with them as without.

use std::any::Any;
use std::collections::BTreeMap;
use std::sync::{Arc, Mutex, MutexGuard, PoisonError};

use super::Result;
use crate::store::Object;

tokio::task_local! {
    static CURRENT: ReadAhead;
}

/// Each record's ETag and parsed value, by its name.
type Copies = BTreeMap<String, (String, Box<dyn Any + Send>)>;

/// One driver's copies of records, which its clones share.
#[derive(Clone, Default)]
pub(in crate::driver) struct ReadAhead {
    copies: Arc<Mutex<Copies>>,
    /// Whether reads add to the copies. Otherwise they use them up.
    is_filling: bool,
}

impl ReadAhead {
    /// Keeps a copy of each record that `work` reads.
    pub fn fill<F: Future>(&self, work: F) -> impl Future<Output = F::Output> + use<F> {
        let (copies, is_filling) = (self.copies.clone(), true);
        CURRENT.scope(Self { copies, is_filling }, work)
    }

    /// Gives `work` the copies in place of the records that it would read.
    pub fn serve<F: Future>(&self, work: F) -> impl Future<Output = F::Output> + use<F> {
        CURRENT.scope(self.clone(), work)
    }

    /// The copies that the running task fills or is served, or else none.
    pub fn current() -> Self {
        CURRENT.try_with(Self::clone).unwrap_or_default()
    }

    /// Frees the copies that have not been used.
    pub fn clear(&self) {
        self.copies().clear();
    }

    /// The `listed` record: its copy, or else what `read` gives.
    pub async fn read<T: Clone + Send + 'static>(
        &self,
        listed: &Object,
        read: impl Future<Output = Result<T>>,
    ) -> Result<T> {
        let copy = self.copies().remove(&listed.path);
        let copy = copy.filter(|(etag, _)| *etag == listed.etag);
        let record: T = match copy.and_then(|(_, it)| it.downcast().ok()) {
            Some(record) => *record,
            None => read.await?,
        };
        if self.is_filling {
            let copy = (listed.etag.clone(), Box::new(record.clone()) as _);
            self.copies().insert(listed.path.clone(), copy);
        }
        Ok(record)
    }

    fn copies(&self) -> MutexGuard<'_, Copies> {
        self.copies.lock().unwrap_or_else(PoisonError::into_inner)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[tokio::test]
    async fn a_copy_counts_once_and_only_while_a_listing_shows_its_etag() {
        let read = async |path: &str, etag: &str, stored: u32| {
            let listed = Object {
                path: path.to_owned(),
                etag: etag.to_owned(),
                ..Object::default()
            };
            let read = async { Ok(stored) };
            ReadAhead::current().read(&listed, read).await.unwrap()
        };
        let ahead = ReadAhead::default();
        let fill = async { [read("same", "a", 1).await, read("changed", "a", 1).await] };
        ahead.fill(fill).await;
        let again = async {
            let first = read("same", "a", 2).await;
            [
                first,
                read("changed", "b", 2).await,
                read("same", "a", 2).await,
            ]
        };
        assert_eq!(ahead.serve(again).await, [1, 2, 2]);
    }
}
