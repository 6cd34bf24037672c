//! S3's manual says that a part which is under way can outlast the abort of its upload.

use std::ops::Range;
use std::sync::{Arc, Mutex};
use std::time::Duration;

use async_trait::async_trait;
use skysort_core::names::{JobId, Scratch};
use tokio::time::{Instant, sleep, sleep_until, timeout};

use super::*;
use crate::{Backend, Condition, Copied, Download, Head, Page, Payload, Query, Stores};

const SECOND: Duration = Duration::from_secs(1);

/// Has an object of so many `bytes` copied by a worker that will wait for that after `spare_s`.
async fn check(copier: &Copier, bytes: u64, spare_s: u32) -> Option<u64> {
    let order = CopyOrder {
        name: "part",
        etag: "etag",
        bytes,
        place: 0,
        spare_time: spare_s * SECOND,
        most_ranges: copy_pieces(bytes),
        awaited: &CancellationToken::new(),
    };
    let wait = async {
        sleep(order.spare_time).await;
        order.awaited.cancel();
        std::future::pending().await
    };
    tokio::select! {
        crc = copier.crc64(&order) => crc,
        never = wait => never,
    }
}

struct SlowCopies {
    copied_at: Instant,
    aborted_at: Mutex<Option<Instant>>,
}

#[async_trait]
impl Backend for SlowCopies {
    async fn open_upload(&self, _: &str) -> Result<String, Fault> {
        Ok("id".to_owned())
    }

    async fn copy_part(&self, _: &str, _: &str, _: PartCopy<'_>) -> Result<Copied, Fault> {
        sleep_until(self.copied_at).await;
        Ok(Copied::default())
    }

    async fn abort_upload(&self, _: &str, id: &str) -> Result<(), Fault> {
        *self.aborted_at.lock().unwrap() = (id != NO_UPLOAD).then(Instant::now);
        Ok(())
    }

    async fn get(&self, _: &str, _: Range<u64>, _: Option<&str>) -> Result<Download, Fault> {
        unreachable!()
    }

    async fn head(&self, _: &str) -> Result<Head, Fault> {
        unreachable!()
    }

    async fn put(&self, _: &str, _: &Payload, _: &Condition) -> Result<String, Fault> {
        unreachable!()
    }

    async fn list(&self, _: &Query, _: Option<&str>) -> Result<Page, Fault> {
        unreachable!()
    }

    async fn delete(&self, _: &[String]) -> Result<Vec<String>, Fault> {
        unreachable!()
    }
}

#[tokio::test(start_paused = true)]
#[should_panic(expected = "known issue")]
async fn an_upload_is_aborted_after_its_last_copy_has_ended() {
    let copied_at = Instant::now() + 10 * SECOND;
    let backend = Arc::new(SlowCopies {
        copied_at,
        aborted_at: Mutex::default(),
    });
    let shared = backend.clone();
    let stores = Stores::with_backends(move |_| shared.clone(), SECOND, Box::new(drop), 0);
    let store = stores.open(&"s3://bucket/".parse().unwrap());
    let copier = Copier::new(&store.with_scratch(JobId([0; 6]), &Scratch::default()), 0);
    timeout(SECOND, check(&copier, 1, 0)).await.unwrap_err();
    copier.close().await.unwrap();
    let aborted_at = backend.aborted_at.lock().unwrap().unwrap();
    assert!(aborted_at >= copied_at, "known issue");
}

#[tokio::test(start_paused = true)]
async fn a_refused_write_stops_only_a_copy_into_the_same_bucket() {
    for count in [0, 4] {
        let backend = Arc::new(SlowCopies {
            copied_at: Instant::now() + 10 * SECOND,
            aborted_at: Mutex::default(),
        });
        let stores = Stores::with_backends(move |_| backend.clone(), SECOND, Box::new(drop), 0);
        let scratch = Scratch {
            prefix: "scratch".to_owned(),
            count,
            owner: None,
        };
        let store = stores.open(&"s3://bucket/".parse().unwrap());
        let store = store.with_scratch(JobId([0; 6]), &scratch);
        let refused = async { Err::<(), _>(Fault::Throttled) };
        store.policy().counted(Op::Put, refused).await.unwrap_err();
        let copier = Copier::new(&store, 0);
        let copy = timeout(SECOND, check(&copier, 1, 0));
        assert_eq!(
            copy.await.is_err(),
            count > 0,
            "whether a copy is under way"
        );
    }
}

/// A store whose copies are each so fast.
#[derive(Default)]
struct Paced {
    megabytes_per_s: f64,
    /// Whether it makes them one after another.
    has_queue: bool,
    queue: tokio::sync::Mutex<()>,
    /// The numbers of those that stall.
    stalling: &'static [usize],
    copied: Mutex<Vec<u64>>,
}

const BYTES: u64 = 1_200_000_000;

#[async_trait]
impl Backend for Paced {
    async fn open_upload(&self, _: &str) -> Result<String, Fault> {
        Ok("id".to_owned())
    }

    async fn copy_part(&self, _: &str, _: &str, part: PartCopy<'_>) -> Result<Copied, Fault> {
        let (first, last) = part.piece.unwrap_or((0, BYTES - 1));
        let number = {
            let mut copied = self.copied.lock().unwrap();
            copied.push(last + 1 - first);
            copied.len()
        };
        let _turn = match self.has_queue {
            true => Some(self.queue.lock().await),
            false => None,
        };
        let stall = 100 * SECOND * u32::from(self.stalling.contains(&number));
        let seconds = (last + 1 - first) as f64 / 1e6 / self.megabytes_per_s;
        sleep(Duration::from_secs_f64(seconds) + stall).await;
        // The object's first byte alone adds to its CRC.
        let (kind, first_byte) = (CrcKind::Crc64Nvme, u64::from(first == 0));
        let value = kind.shift(first_byte, last);
        let crc = Some(crate::Crc { kind, value });
        Ok(Copied { etag: None, crc })
    }

    async fn abort_upload(&self, _: &str, _: &str) -> Result<(), Fault> {
        Ok(())
    }

    async fn get(&self, _: &str, _: Range<u64>, _: Option<&str>) -> Result<Download, Fault> {
        unreachable!()
    }

    async fn head(&self, _: &str) -> Result<Head, Fault> {
        unreachable!()
    }

    async fn put(&self, _: &str, _: &Payload, _: &Condition) -> Result<String, Fault> {
        unreachable!()
    }

    async fn list(&self, _: &Query, _: Option<&str>) -> Result<Page, Fault> {
        unreachable!()
    }

    async fn delete(&self, _: &[String]) -> Result<Vec<String>, Fault> {
        unreachable!()
    }
}

impl Paced {
    fn at(megabytes_per_s: f64) -> Self {
        Self {
            megabytes_per_s,
            ..Self::default()
        }
    }

    fn copier(self) -> (Arc<Self>, Copier) {
        let backend = Arc::new(self);
        let shared = backend.clone();
        let stores = Stores::with_backends(move |_| shared.clone(), SECOND, Box::new(drop), 0);
        let store = stores.open(&"s3://bucket/".parse().unwrap());
        let copier = Copier::new(&store.with_scratch(JobId([0; 6]), &Scratch::default()), 0);
        (backend, copier)
    }

    /// The seconds that a check takes, and the size of each copy that it asks for.
    async fn check(self, spare_s: u32) -> (f64, Vec<u64>) {
        let (backend, copier) = self.copier();
        let started = Instant::now();
        let whole = CrcKind::Crc64Nvme.shift(1, BYTES - 1);
        assert_eq!(check(&copier, BYTES, spare_s).await, Some(whole));
        let copied = backend.copied.lock().unwrap().clone();
        (started.elapsed().as_secs_f64(), copied)
    }
}

#[tokio::test(start_paused = true)]
async fn only_a_range_that_stalls_is_copied_again() {
    for (stalling, most_s, copies) in [(&[][..], 1.1, 12), (&[2], 2.0, 15), (&[2, 13], 2.7, 17)] {
        let store = Paced {
            stalling,
            ..Paced::at(100.0)
        };
        let (seconds, copied) = store.check(0).await;
        assert!(
            seconds < most_s && copied.len() == copies,
            "{seconds} s, {copied:?}"
        );
    }
}

#[tokio::test(start_paused = true)]
async fn a_slow_store_copies_each_byte_once() {
    for has_queue in [false, true] {
        let store = Paced {
            has_queue,
            ..Paced::at(5.0)
        };
        let (_, copied) = store.check(0).await;
        assert_eq!(copied.iter().sum::<u64>(), BYTES, "{copied:?}");
    }
}

#[tokio::test(start_paused = true)]
async fn a_last_copy_has_more_ranges_where_copies_have_been_slow() {
    for (megabytes_per_s, bytes, ranges) in [
        (80.0, 62_000_000, 2),
        (22.0, 60_000_000, 4),
        (80.0, BYTES, 12),
        (40.0, BYTES, 17),
        (1.0, BYTES, 24),
        (1.0, 60_000_000, 7),
        (1.0, 15_000_000, 1),
    ] {
        let (backend, copier) = Paced::at(megabytes_per_s).copier();
        check(&copier, BYTES, 0).await.unwrap();
        backend.copied.lock().unwrap().clear();
        check(&copier, bytes, 0).await.unwrap();
        let copied = backend.copied.lock().unwrap();
        assert_eq!(copied.len(), ranges, "at {megabytes_per_s} MB/s");
    }
}

#[tokio::test(start_paused = true)]
async fn a_copy_has_as_many_ranges_as_it_needs_to_end_in_time() {
    for (megabytes_per_s, most_copies) in [(80.0, 2), (10.0, 5)] {
        let (seconds, copied) = Paced::at(megabytes_per_s).check(48).await;
        assert!(
            seconds < 48.0 && copied.len() <= most_copies,
            "{seconds} s, {copied:?}"
        );
    }
}
