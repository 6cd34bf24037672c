//! S3's manual says that a part which is under way can outlast the abort of its upload.

use std::ops::Range;
use std::sync::{Arc, Mutex};
use std::time::Duration;

use async_trait::async_trait;
use skysort_core::names::{JobId, Scratch};
use tokio::time::{Instant, sleep_until, timeout};

use super::*;
use crate::{Backend, Condition, Copied, Download, Head, Page, Payload, Query, Stores};

const SECOND: Duration = Duration::from_secs(1);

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
    timeout(SECOND, copier.crc64(0, "part", "etag", 1, 1))
        .await
        .unwrap_err();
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
        let copy = timeout(SECOND, copier.crc64(0, "part", "etag", 1, 1));
        assert_eq!(
            copy.await.is_err(),
            count > 0,
            "whether a copy is under way"
        );
    }
}

/// Copies a MB in 10 ms, but for the copy with this number, which stalls.
struct OneStalls(u32, Mutex<Vec<Option<(u64, u64)>>>);

const BYTES: u64 = 400_000_000;

#[async_trait]
impl Backend for OneStalls {
    async fn open_upload(&self, _: &str) -> Result<String, Fault> {
        Ok("id".to_owned())
    }

    async fn copy_part(&self, _: &str, _: &str, part: PartCopy<'_>) -> Result<Copied, Fault> {
        let number = {
            let mut copies = self.1.lock().unwrap();
            copies.push(part.piece);
            copies.len() as u32
        };
        let (first, last) = part.piece.unwrap_or((0, BYTES - 1));
        let stall = 100 * SECOND * u32::from(number == self.0);
        sleep(Duration::from_nanos(10 * (last + 1 - first)) + stall).await;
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

#[tokio::test(start_paused = true)]
async fn only_a_range_that_stalls_is_copied_again() {
    for (stalled, most_s, copies) in [(0, 1.1, 5), (2, 2.1, 8)] {
        let backend = Arc::new(OneStalls(stalled, Mutex::default()));
        let shared = backend.clone();
        let stores = Stores::with_backends(move |_| shared.clone(), SECOND, Box::new(drop), 0);
        let store = stores.open(&"s3://bucket/".parse().unwrap());
        let copier = Copier::new(&store.with_scratch(JobId([0; 6]), &Scratch::default()), 0);
        let whole = copier.crc64(0, "part", "etag", BYTES, 1).await.unwrap();
        let started = Instant::now();
        assert_eq!(copier.crc64(1, "part", "etag", BYTES, 4).await, Some(whole));
        let (taken, asked) = (started.elapsed(), backend.1.lock().unwrap());
        assert!(
            taken.as_secs_f64() < most_s && asked.len() == copies,
            "{taken:?} {asked:?}"
        );
    }
}
