//! A ranged read that outlives its connections.

use std::io;
use std::ops::Range;
use std::pin::pin;
use std::sync::Arc;
use std::time::Duration;

use tokio::time::{Instant, sleep};

use super::policy::{Backoff, DOWNLOAD_SILENCE, Policy, within};
use super::{Body, Composite, Crc, Download, Fault, ReadBody, Result, Store, StoreError};
use crate::describe;
use crate::http::Arrivals;

/// A new stream that is silent too more likely means a slow link than a second stall, so the limit
/// grows fast.
const LIMIT_GROWTH: u32 = 4;
/// A stream may be silent this many times as long while others are receiving.
const BUSY_LINK_FACTOR: u32 = 4;
/// So it may while more than this many streams are silent together. Stalls strike streams one by
/// one, and what holds up a crowd would hold up their new streams too.
const CROWD: usize = 16;
/// A new stream with no more than this to give must give it all to win. Short objects are records, which are
/// rewritten, so each change of stream may join two versions.
const SHORT_BYTES: u64 = 16 << 10;

/// Reads one range of one object. The store closes streams that sit unread, cuts others, and lets
/// some fall silent. This reopens them.
pub struct Reader {
    store: Store,
    name: String,
    etag: Option<String>,
    position: u64,
    download: Download,
}

/// Where the bytes that are read go.
enum Sink<'a> {
    Buffer(&'a mut [u8]),
    /// So many are to be discarded.
    Nowhere(u64),
}

/// How a wait for a body's next bytes ended.
enum Wait {
    Received(u64),
    Broken(String),
    Silent,
    /// Bytes have arrived on its connection, and cannot be read yet.
    Moving,
}

impl Reader {
    pub(super) async fn open(
        store: Store,
        name: String,
        range: Range<u64>,
        etag: Option<String>,
    ) -> Result<Self> {
        let download = store.get(&name, range.clone(), etag.as_deref()).await?;
        Ok(Self {
            store,
            name,
            etag,
            position: range.start,
            download,
        })
    }

    /// The offset in the object of the next byte.
    pub fn position(&self) -> u64 {
        self.position
    }

    /// The store's CRC of the object, if all of it was asked for by ETag and none has been read
    /// yet.
    pub fn crc(&self) -> Option<Crc> {
        self.download.crc
    }

    /// The store's CRC of the parts' CRCs, on the same terms as [`crc`](Self::crc).
    pub fn composite(&self) -> Option<Composite> {
        self.download.composite
    }

    /// Whether the store has a checksum that is no CRC, on the same terms as [`crc`](Self::crc).
    pub fn other_checksum(&self) -> bool {
        self.download.other_checksum
    }

    /// Whether its bytes come over TLS.
    pub fn is_over_tls(&self) -> bool {
        self.download.over_tls
    }

    /// How many bytes of the range the object has left.
    pub fn remaining(&self) -> u64 {
        self.download.end - self.position
    }

    /// Fills `buffer` with the next bytes.
    pub async fn read_exact(&mut self, buffer: &mut [u8]) -> Result<()> {
        self.fill(Sink::Buffer(buffer)).await
    }

    /// Discards the next `bytes`.
    pub async fn skip(&mut self, bytes: u64) -> Result<()> {
        self.fill(Sink::Nowhere(bytes)).await
    }

    /// All the bytes that are left.
    pub async fn read_to_end(mut self) -> Result<Vec<u8>> {
        let mut bytes = vec![0; self.remaining() as usize];
        self.read_exact(&mut bytes).await.map(|()| bytes)
    }

    async fn fill(&mut self, mut sink: Sink<'_>) -> Result<()> {
        while sink.room() > 0 {
            if self.remaining() < sink.room() {
                return Err(StoreError::too_short(self.store.url(&self.name)));
            }
            let before = self.store.policy().begin_wait();
            let bytes = self.receive(&mut sink).await?;
            (self.store.policy()).end_wait(before, || self.store.url(&self.name))?;
            self.store.policy().meter.add_read(bytes);
            self.position += bytes;
            sink.advance(bytes);
        }
        Ok(())
    }

    /// Gets at least one byte, on as many streams as that takes.
    async fn receive(&mut self, sink: &mut Sink<'_>) -> Result<u64> {
        let policy = self.store.stores.policy.clone();
        let mut limit = policy.harmless_pause();
        let mut backoff: Option<Backoff<'_>> = None;
        // Set while the present stream is silent: since when, and after what wait.
        let mut stalled: Option<(Instant, Duration)> = None;
        loop {
            limit = limit.min(policy.time_limit());
            if let Some(backoff) = &backoff {
                limit = backoff.within_patience(limit);
            }
            let started = Instant::now();
            let wait = match stalled {
                None => self.listen(sink, limit).await,
                Some(stalled) => Box::pin(self.race(sink, limit, stalled)).await?,
            };
            let took = started.elapsed().min(limit);
            let cause = match wait {
                Wait::Received(bytes) => return Ok(bytes),
                Wait::Moving => {
                    stalled = None;
                    continue;
                }
                Wait::Broken(cause) => {
                    stalled = None;
                    cause
                }
                Wait::Silent => {
                    stalled.get_or_insert((Instant::now(), limit));
                    "a download stalled".to_owned()
                }
            };
            let url = || self.store.url(&self.name);
            tracing::debug!(url = url(), self.position, cause, "reopening a download");
            match &mut backoff {
                // A stream that was giving bytes until now is reopened at once.
                None => backoff = Some(Backoff::new(&policy)),
                Some(backoff) => {
                    backoff.after(Fault::Transient(cause), took, url).await?;
                }
            }
            if stalled.is_some() {
                limit = match limit < DOWNLOAD_SILENCE {
                    true => DOWNLOAD_SILENCE,
                    false => limit * LIMIT_GROWTH,
                };
                continue;
            }
            // Its descriptor is freed first: a merge may have no more.
            self.download.body = Box::new(ReadBody(tokio::io::empty()));
            let rest = self.position..self.download.end;
            let reopened = self.store.get(&self.name, rest, self.etag.as_deref());
            self.download = Box::pin(reopened).await?;
        }
    }

    /// Waits for the present stream, unless it is silent for about `limit`.
    async fn listen(&mut self, sink: &mut Sink<'_>, limit: Duration) -> Wait {
        let policy = self.store.policy();
        let Download { body, arrivals, .. } = &mut self.download;
        match until_stalled(policy, arrivals, limit, sink.receive(&mut **body)).await {
            Some((received, silence)) => Wait::after(policy, received, silence),
            None => Wait::Silent,
        }
    }

    /// Asks for the rest on a new stream, which has `limit` to give its first byte, and takes whichever
    /// speaks first. A slow server sends its headers promptly, so those are no win. The present stream has been
    /// `stalled` since a moment, after a wait. If it wins, the client learns that such silences are harmless.
    async fn race(
        &mut self,
        sink: &mut Sink<'_>,
        limit: Duration,
        stalled: (Instant, Duration),
    ) -> Result<Wait> {
        let policy = self.store.policy();
        let _stall = policy.hold_up();
        let silence = || stalled.1 + stalled.0.elapsed().min(stalled.1);
        let rest = self.position..self.download.end;
        let rival = async {
            let mut download = self
                .store
                .get(&self.name, rest, self.etag.as_deref())
                .await?;
            let left = download.end.saturating_sub(self.position);
            let mut first = vec![
                0;
                if left <= SHORT_BYTES {
                    left as usize
                } else {
                    1
                }
            ];
            let fill = async {
                let mut filled = 0;
                while filled < first.len() {
                    let read = download.body.read(&mut first[filled..]).await;
                    filled += read.ok().filter(|&bytes| bytes > 0)?;
                }
                Some(())
            };
            let filled = until_stalled(policy, &download.arrivals, limit, fill).await;
            let Some(&byte) = first
                .first()
                .filter(|_| matches!(filled, Some((Some(()), _))))
            else {
                return Ok(None);
            };
            if first.len() > 1 {
                download.body = Box::new(ReadBody(io::Cursor::new(first.split_off(1))));
            }
            Ok(Some((download, byte)))
        };
        let Download { body, arrivals, .. } = &mut self.download;
        let rival: Result<_> = tokio::select! {
            biased;
            received = sink.receive(&mut **body) => return Ok(Wait::after(policy, received, silence())),
            () = moves(arrivals, stalled.1 / 4) => {
                policy.download_silence.observe(silence());
                return Ok(Wait::Moving);
            }
            rival = rival => rival,
        };
        let Some((download, byte)) = rival? else {
            return Ok(Wait::Silent);
        };
        self.download = download;
        if !policy.has_slow_link() {
            policy.hedging.note_win(false);
        }
        if let Sink::Buffer(buffer) = sink {
            buffer[0] = byte;
        }
        Ok(Wait::Received(1))
    }
}

impl Wait {
    /// What a stream has `received` after a `silence`.
    fn after(policy: &Policy, received: io::Result<u64>, silence: Duration) -> Self {
        match received {
            Ok(0) => Self::Broken("a download ended early".to_owned()),
            Ok(bytes) => {
                policy.download_silence.observe(silence);
                Self::Received(bytes)
            }
            Err(error) => Self::Broken(describe(&error)),
        }
    }
}

/// Waits for a stream's next bytes, and says how long that took, unless it has stalled. A silence
/// of `limit` shows that, if the client's other streams are silent too. While they are not, this
/// one may only be waiting for its share of the link, and little is lost by waiting longer.
/// Bytes that have arrived but cannot be read yet end a silence too.
async fn until_stalled<T>(
    policy: &Policy,
    arrivals: &Arrivals,
    mut limit: Duration,
    next: impl Future<Output = T>,
) -> Option<(T, Duration)> {
    let mut next = pin!(next);
    let all_streams = || (policy.meter.traffic().read_bytes, arrivals.on_client());
    let longest = limit * BUSY_LINK_FACTOR;
    let mut silence = Duration::ZERO;
    let mut among_the_silent = None;
    loop {
        // Most waits end in the first stretch, which therefore leaves the other streams alone.
        let step = limit / 4;
        let all_before = among_the_silent.as_ref().map(|_| all_streams());
        let stretch = (limit - step).saturating_sub(silence).max(step);
        let own_before = arrivals.on_connection();
        if let Some((value, took)) = within(stretch, &mut next).await {
            return Some((value, silence + took));
        }
        // What other streams have learnt since this wait began counts too.
        limit = (limit.max(policy.harmless_pause())).min(policy.time_limit());
        if arrivals.on_connection() != own_before {
            policy
                .download_silence
                .observe(std::mem::take(&mut silence));
            among_the_silent = None;
            continue;
        }
        silence += stretch;
        let silent = among_the_silent.get_or_insert_with(|| policy.silent_downloads.clone());
        let is_alone = Arc::strong_count(silent) - 1 <= CROWD && all_before == Some(all_streams());
        if silence >= limit && (is_alone || silence >= longest.min(policy.time_limit())) {
            return None;
        }
    }
}

/// Returns when bytes have arrived on a stream's connection.
async fn moves(arrivals: &Arrivals, period: Duration) {
    let before = arrivals.on_connection();
    while arrivals.on_connection() == before {
        sleep(period).await;
    }
}

impl Sink<'_> {
    fn room(&self) -> u64 {
        match self {
            Self::Buffer(buffer) => buffer.len() as u64,
            Self::Nowhere(bytes) => *bytes,
        }
    }

    async fn receive(&mut self, body: &mut dyn Body) -> io::Result<u64> {
        match self {
            Self::Buffer(buffer) => Ok(body.read(buffer).await? as u64),
            Self::Nowhere(bytes) => body.skip(*bytes).await,
        }
    }

    fn advance(&mut self, received: u64) {
        match self {
            Self::Buffer(buffer) => *buffer = &mut std::mem::take(buffer)[received as usize..],
            Self::Nowhere(bytes) => *bytes -= received,
        }
    }
}
