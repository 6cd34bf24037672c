//! Streams against a store that closes those that sit unread.

use std::io;
use std::ops::Range;
use std::time::Duration;

use async_trait::async_trait;
use skysort_core::budget::MergeMemory;
use tokio::time::sleep;

use super::*;
use crate::store::{
    self, Backend, Body, Condition, Download, END, Fault, Head, Payload, Query, Stores,
};
use crate::worker::pool::Pool;

const OBJECT_BYTES: u64 = 10_000;
const IDLE_TIMEOUT: Duration = Duration::from_secs(5);

/// Every object's bytes count upwards. A stream that sits unread is closed.
struct Impatient;

struct Counting {
    position: u64,
    last_read: Instant,
}

#[async_trait]
impl Body for Counting {
    async fn read(&mut self, buffer: &mut [u8]) -> io::Result<usize> {
        if self.last_read.elapsed() >= IDLE_TIMEOUT {
            return Err(io::ErrorKind::ConnectionReset.into());
        }
        self.last_read = Instant::now();
        for byte in &mut *buffer {
            *byte = (self.position % 251) as u8;
            self.position += 1;
        }
        Ok(buffer.len())
    }
}

#[async_trait]
impl Backend for Impatient {
    async fn get(&self, _: &str, range: Range<u64>, _: Option<&str>) -> Result<Download, Fault> {
        let body = Counting {
            position: range.start,
            last_read: Instant::now(),
        };
        Ok(Download::new(range.end.min(OBJECT_BYTES), body))
    }

    async fn head(&self, _: &str) -> Result<Head, Fault> {
        Err(Fault::Missing)
    }

    async fn put(&self, _: &str, _: &Payload, _: &Condition) -> Result<String, Fault> {
        Err(Fault::NoBucket)
    }

    async fn list(&self, _: &Query, _: Option<&str>) -> Result<store::Page, Fault> {
        Err(Fault::NoBucket)
    }

    async fn delete(&self, _: &[String]) -> Result<Vec<String>, Fault> {
        Err(Fault::NoBucket)
    }
}

/// Reads an object in four parts with a `pause` before each, and returns how many requests that
/// took. It is striped while its position is in `stripes`.
async fn requests(pause: Duration, spare_bytes: u64, stripes: Range<u64>) -> u64 {
    let patience = Duration::from_secs(60);
    let stores = Stores::with_backends(|_| Arc::new(Impatient), patience, Box::new(drop), 0);
    let folder = stores.open(&"s3://bucket/".parse().unwrap());
    let memory = MergeMemory {
        pool_bytes: 64_000,
        sip_bytes: 128,
        spare_bytes_while_opening: spare_bytes,
        spare_bytes,
        cell_bytes: 0,
    };
    let spare = Arc::new(Spare::new(Pool::new(64, 1000), 64, memory, move || {
        spare_bytes
    }));
    let opening = Stream::open(folder, "run".to_owned(), 0..END, spare.clone());
    let mut stream = opening.await.unwrap();

    let mut bytes = vec![0; OBJECT_BYTES as usize];
    for part in bytes.chunks_mut(2500) {
        stream.keep_open_until(sleep(pause)).await.unwrap();
        assert!(spare.lent_bytes() <= spare_bytes);
        for piece in part.chunks_mut(100) {
            if stripes.contains(&stream.position()) {
                stream.stripe(640);
            }
            stream.read_exact(piece).await.unwrap();
        }
    }
    assert!(
        bytes
            .iter()
            .zip(0..)
            .all(|(&byte, at)| u64::from(byte) == at % 251)
    );
    assert_eq!(stream.remaining(), 0);
    assert_eq!(spare.lent_bytes(), 0);
    stores.usage().requests.get
}

#[tokio::test(start_paused = true)]
async fn sips_keep_a_waiting_stream_open() {
    assert_eq!(requests(Duration::from_secs(13), 1000, 0..0).await, 1);
}

#[tokio::test(start_paused = true)]
async fn a_stream_may_be_drained_to_its_end() {
    assert_eq!(requests(Duration::from_secs(600), 20_000, 0..0).await, 1);
}

#[tokio::test(start_paused = true)]
async fn without_enough_memory_each_wait_costs_one_request() {
    for spare_bytes in [0, 300] {
        assert_eq!(
            requests(Duration::from_secs(60), spare_bytes, 0..0).await,
            5
        );
    }
}

#[tokio::test(start_paused = true)]
async fn each_stripe_costs_one_request() {
    let stripes = OBJECT_BYTES.div_ceil(640);
    assert_eq!(requests(Duration::ZERO, 4 * 640, 0..END).await, stripes);
}

#[tokio::test(start_paused = true)]
async fn the_bytes_are_the_same_wherever_striping_and_memory_end() {
    for spare_bytes in [0, 640, 1000, 2000, 20_000] {
        for stripes in [0..END, 0..1, 2400..2600, 3000..7000, 9500..END] {
            for pause_s in [0, 13] {
                requests(Duration::from_secs(pause_s), spare_bytes, stripes.clone()).await;
            }
        }
    }
}
