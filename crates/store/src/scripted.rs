//! For tests in virtual time: a backend that does as each of them says.

use std::collections::VecDeque;
use std::io;
use std::ops::Range;
use std::sync::{Arc, Mutex};
use std::time::Duration;

use async_trait::async_trait;
use tokio::time::{Instant, sleep};

use super::{Backend, Body, Condition, Download, Fault, Head, Page, Payload, Query, Store, Stores};

pub const SECOND: Duration = Duration::from_secs(1);
const LATENCY: Duration = Duration::from_millis(30);
pub const FOR_EVER: Duration = Duration::from_secs(1 << 20);
pub const PATIENCE: Duration = Duration::from_secs(75);

/// What one try meets.
#[derive(Clone, Copy, Default)]
pub enum Fate {
    #[default]
    Served,
    Fails(fn() -> Fault),
    AnswersAfter(Duration),
    /// Each byte takes this long.
    Trickles(Duration),
    /// So does each byte here, but parts of it arrive below the body all the while.
    TricklesBelowTls(Duration),
    /// Each byte of a download is one too great.
    Misread,
}

#[derive(Default)]
pub struct Scripted {
    /// For the next tries, and then for all the others.
    pub next: Mutex<VecDeque<Fate>>,
    pub rest: Fate,
    /// The time between two reads that are served, and when the next can be.
    pub rate: Option<(Duration, Mutex<Instant>)>,
}

impl Scripted {
    pub fn new(next: impl Into<VecDeque<Fate>>, rest: Fate) -> Arc<Self> {
        Arc::new(Self {
            next: Mutex::new(next.into()),
            rest,
            rate: None,
        })
    }

    pub fn client(self: &Arc<Self>, seed: u64) -> (Stores, Store) {
        let backend = self.clone();
        let stores =
            Stores::with_backends(move |_| backend.clone(), PATIENCE, Box::new(drop), seed);
        let store = stores.open(&"s3://bucket/".parse().unwrap());
        (stores, store)
    }

    /// Answers a try, with the time that each of its bytes takes.
    async fn answer(&self) -> Result<Duration, Fault> {
        let fate = self.next.lock().unwrap().pop_front().unwrap_or(self.rest);
        sleep(LATENCY).await;
        if let Some((interval, next)) = &self.rate {
            let mut next = next.lock().unwrap();
            if *next > Instant::now() {
                return Err(Fault::Throttled);
            }
            *next = (*next).max(Instant::now() - SECOND) + *interval;
        }
        match fate {
            Fate::Served | Fate::Misread => {}
            Fate::Fails(fault) => return Err(fault()),
            Fate::AnswersAfter(time) => sleep(time).await,
            Fate::Trickles(time) | Fate::TricklesBelowTls(time) => return Ok(time),
        }
        Ok(Duration::ZERO)
    }
}

/// Each byte is its own offset.
struct Trickle {
    offset: u64,
    gap: Duration,
    due: Instant,
}

#[async_trait]
impl Body for Trickle {
    async fn read(&mut self, buffer: &mut [u8]) -> io::Result<usize> {
        tokio::time::sleep_until(self.due).await;
        self.due += self.gap;
        buffer[0] = self.offset as u8;
        self.offset += 1;
        Ok(1)
    }
}

#[async_trait]
impl Backend for Scripted {
    async fn get(&self, _: &str, range: Range<u64>, _: Option<&str>) -> Result<Download, Fault> {
        let is_misread = matches!(self.next.lock().unwrap().front(), Some(Fate::Misread));
        let gap = self.answer().await?;
        let due = Instant::now() + gap;
        let offset = range.start + u64::from(is_misread);
        let download = Download::new(range.end, Trickle { offset, gap, due });
        if matches!(self.rest, Fate::TricklesBelowTls(_)) {
            let arrivals = download.arrivals.clone();
            tokio::spawn(async move {
                loop {
                    sleep(SECOND / 5).await;
                    arrivals.add(1);
                }
            });
        }
        Ok(download)
    }

    async fn head(&self, _: &str) -> Result<Head, Fault> {
        if let Fate::AnswersAfter(time) = self.rest {
            sleep(time).await;
        }
        Err(Fault::Missing)
    }

    async fn put(&self, _: &str, payload: &Payload, _: &Condition) -> Result<String, Fault> {
        let gap = self.answer().await?;
        for _ in 0..payload.bytes() {
            if !gap.is_zero() {
                sleep(gap).await;
            }
            payload.progress.add(1);
        }
        Ok(String::new())
    }

    fn shows_progress(&self) -> bool {
        true
    }

    async fn list(&self, _: &Query, _: Option<&str>) -> Result<Page, Fault> {
        self.answer().await.map(|_| Page::default())
    }

    async fn delete(&self, _: &[String]) -> Result<Vec<String>, Fault> {
        self.answer().await.map(|_| Vec::new())
    }
}
