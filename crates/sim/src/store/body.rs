//! The body of a download, and the faults that strike it on its way.

use std::io;
use std::sync::Arc;
use std::time::Duration;

use async_trait::async_trait;
use bytes::Bytes;
use skysort_engine::store::Body;
use skysort_local_cloud::Server;
use tokio::time::{Instant, sleep_until};

use super::request::Request;
use crate::link::Link;
use crate::time::transfer;

/// A body arrives in pieces that take about this long, so that a slow link does not look like a
/// stall.
const CHUNK_TIME: Duration = Duration::from_millis(10);
/// Likewise for bytes that stand for records, which would be most of a simulation's events.
const PACED_CHUNK_TIME: Duration = Duration::from_millis(250);

/// Bytes on their way to a client.
pub struct Delivery {
    link: Arc<Link>,
    server: Option<Server>,
    bytes: Bytes,
    sent: usize,
    stall_at: Option<usize>,
    stall_time: Duration,
    stalled_until: Option<Instant>,
    cut_at: Option<usize>,
    /// The time for each byte, if they stand for many more.
    pace: Option<Duration>,
    /// How many they stand for.
    booked_bytes: u64,
}

impl Delivery {
    /// Sends `bytes` in answer to `request`. Those of an object that `is_corrupt` always differ.
    pub fn new(request: &Request, mut bytes: Bytes, is_corrupt: bool) -> Self {
        let length = bytes.len();
        let flip_at = match is_corrupt && length > 0 {
            true => Some(length / 2),
            false => request.strikes_at(|faults| faults.flip_byte, length),
        };
        if let Some(at) = flip_at {
            let mut flipped = bytes.to_vec();
            flipped[at] ^= 1;
            bytes = flipped.into();
        }
        Self {
            link: request.machine.down.clone(),
            server: request.server(),
            bytes,
            sent: 0,
            stall_at: request.strikes_at(|faults| faults.stall, length),
            stall_time: request.faults.store.stall_time,
            stalled_until: None,
            cut_at: request.strikes_at(|faults| faults.cut_body, length),
            pace: None,
            booked_bytes: 0,
        }
    }

    /// The same, if it is to take the link for as long as `bytes` of records do.
    pub fn standing_for(mut self, request: &Request, bytes: u64) -> Self {
        let stream_rate = request.machine.world().conditions().stream_rate;
        let time = self.link.book(bytes, stream_rate);
        self.pace = Some(time / self.bytes.len().max(1) as u32);
        self.booked_bytes = bytes;
        self
    }
}

impl Drop for Delivery {
    fn drop(&mut self) {
        let (all, sent) = (self.bytes.len() as u64, self.sent as u64);
        if self.booked_bytes > 0 && sent < all {
            self.link.release(self.booked_bytes * (all - sent) / all);
        }
    }
}

#[async_trait]
impl Body for Delivery {
    async fn read(&mut self, buffer: &mut [u8]) -> io::Result<usize> {
        if self.stall_at == Some(self.sent) {
            let until = Instant::now() + self.stall_time;
            sleep_until(*self.stalled_until.get_or_insert(until)).await;
        }
        if self.cut_at == Some(self.sent) {
            return Err(io::ErrorKind::ConnectionReset.into());
        }
        let most = buffer.len().min(match self.pace {
            Some(pace) => (PACED_CHUNK_TIME.div_duration_f64(pace) as usize).max(1),
            None => self.link.bytes_in(CHUNK_TIME) as usize,
        });
        let weight = (self.booked_bytes / self.bytes.len().max(1) as u64).max(1);
        let served = |server: &Server| server.bytes_in(PACED_CHUNK_TIME).div_ceil(weight) as usize;
        let most = self.server.iter().map(served).fold(most, usize::min);
        let end = [self.stall_at, self.cut_at]
            .into_iter()
            .flatten()
            .filter(|&at| at > self.sent)
            .fold(self.bytes.len().min(self.sent + most), usize::min);
        let length = end - self.sent;
        let time = match self.pace {
            Some(pace) => pace * length as u32,
            None => self.link.book_ahead(length as u64),
        };
        let bytes = length as u64 * weight;
        transfer(time, self.server.as_slice(), bytes, 0, drop).await;
        buffer[..length].copy_from_slice(&self.bytes[self.sent..end]);
        self.sent = end;
        Ok(length)
    }
}
