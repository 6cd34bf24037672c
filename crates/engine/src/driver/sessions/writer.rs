//! Saving a session, in the background and in order.
//!
//! A killed driver's own requests since its last save are in no record. So the writer watches
//! them, and saves again as soon as they matter, whatever the driver is waiting for.
//!
//! A write that was held up can land at any time. So each save is conditional on the last, or an old one
//! could hide from the next driver the workers that a later one lists.

use std::sync::Arc;
use std::time::Duration;

use futures::future::join;
use skysort_core::cost::Requests;
use skysort_core::formats::sealed::seal;
use skysort_core::formats::session::{AttemptEntry, AttemptPage, Overall, Session};
use skysort_core::names::Generation;
use tokio::sync::{Notify, mpsc, oneshot, watch};
use tokio::time::{Instant, timeout, timeout_at};
use tokio_util::task::AbortOnDropHandle;

use crate::driver::lease::PERIOD;
use crate::store::{Condition, END, Payload, Store, StoreError, Stores, Written, optional};

/// At about 400 bytes each, this many take 2% of a 20 Mbit/s link when they are saved every 2 s.
pub(in crate::driver) const ATTEMPTS_PER_PAGE: usize = 256;
/// How long a driver that is leaving waits to save its session, which no result depends on.
pub(in crate::driver) const CLOSING_PATIENCE: Duration = Duration::from_secs(5);

/// A session as it is to be saved.
pub(in crate::driver) struct Draft {
    pub made: Instant,
    pub session: Session,
    /// The entries of the rows that have been closed since the last draft.
    pub closed: Vec<AttemptEntry>,
    /// The sum of all the job's sessions, if that is due to be stored.
    pub overall: Option<Overall>,
    /// So many more reads, or listings, call for another save.
    pub slack: Requests,
    /// Told once it has been saved, and dropped if that has failed.
    pub pending: Option<oneshot::Sender<()>>,
}

/// Writes the record and the pages of one session, until it is dropped.
pub(in crate::driver) struct Writer {
    /// It has room for one, which is saved once the save that is under way has ended.
    pub drafts: mpsc::Sender<Draft>,
    store: Store,
    /// The name of a page that no save uses.
    spare_page: String,
    given_up: Arc<Notify>,
    /// When the save that is under way began.
    busy_since: watch::Receiver<Option<Instant>>,
    saved_until: watch::Receiver<Option<Instant>>,
    _task: AbortOnDropHandle<()>,
}

struct Saves {
    stores: Stores,
    store: Store,
    generation: Generation,
    id: u32,
    pages: u32,
    /// The ETag of the session's record, as it was last seen.
    etag: Option<String>,
    /// The entries of closed rows that are in no stored page.
    unpaged: Vec<AttemptEntry>,
    busy_since: watch::Sender<Option<Instant>>,
    saved_until: watch::Sender<Option<Instant>>,
}

impl Writer {
    /// The writer of the session `id` in `store`, whose driver makes its requests through `stores`.
    pub fn new(stores: &Stores, store: &Store, generation: Generation, id: u32) -> Self {
        let (drafts, queue) = mpsc::channel(1);
        let saves = Saves {
            stores: stores.clone(),
            store: store.clone(),
            generation,
            id,
            pages: 0,
            etag: None,
            unpaged: Vec::new(),
            busy_since: watch::Sender::default(),
            saved_until: watch::Sender::default(),
        };
        let given_up = Arc::new(Notify::new());
        Self {
            drafts,
            store: store.clone(),
            spare_page: generation.page(id, 0),
            given_up: given_up.clone(),
            busy_since: saves.busy_since.subscribe(),
            saved_until: saves.saved_until.subscribe(),
            _task: AbortOnDropHandle::new(tokio::spawn(saves.run(queue, given_up))),
        }
    }

    /// When the latest draft that has been saved was made.
    pub fn saved_until(&self) -> Option<Instant> {
        *self.saved_until.borrow()
    }

    /// Ends if the save that is under way now takes longer than [`CLOSING_PATIENCE`].
    pub fn await_hang(&self) -> impl Future<Output = ()> + use<> {
        let mut busy_since = self.busy_since.clone();
        let since = *busy_since.borrow_and_update();
        async move {
            match since {
                Some(since)
                    if timeout_at(since + CLOSING_PATIENCE, busy_since.changed())
                        .await
                        .is_err() => {}
                _ => std::future::pending().await,
            }
        }
    }

    /// Ends the save that is under way, since one that hangs holds up all that follow.
    pub fn give_up(&self) {
        self.given_up.notify_waiters();
    }

    /// Stores `page` beside the saves, where one that lands late cannot write over it.
    pub async fn save_apart(&self, page: Vec<AttemptEntry>) -> Result<(), StoreError> {
        let payload = seal(&AttemptPage { page }).into();
        let put = self.store.put(&self.spare_page, &payload, &Condition::Any);
        put.await.map(drop)
    }
}

impl Saves {
    async fn run(mut self, mut queue: mpsc::Receiver<Draft>, given_up: Arc<Notify>) {
        let mut next = queue.recv().await;
        while let Some(mut draft) = next {
            let saved = self.stores.committed();
            self.unpaged.append(&mut draft.closed);
            self.busy_since.send_replace(Some(Instant::now()));
            let (store, name) = (self.store.clone(), super::overall::name(self.generation));
            let overall = async {
                let payload = seal(&draft.overall.take()?).into();
                timeout(PERIOD, store.put(&name, &payload, &Condition::Any))
                    .await
                    .ok()
            };
            let save = join(self.save(draft.session.clone(), saved), overall);
            let is_saved = tokio::select! {
                biased;
                (is_saved, _) = save => is_saved,
                () = given_up.notified() => false,
            };
            self.busy_since.send_replace(None);
            if is_saved {
                self.saved_until.send_replace(Some(draft.made));
            }
            if let Some(pending) = draft.pending.take().filter(|_| is_saved) {
                let _ = pending.send(());
            }
            let (slack, has_ended) = (draft.slack, draft.session.ended);
            let is_behind = |made: Requests| {
                made.get >= saved.get + slack.get || made.list >= saved.list + slack.list
            };
            next = tokio::select! {
                biased;
                newer = queue.recv() => newer,
                () = self.stores.until_committed(is_behind), if !has_ended => Some(draft),
            };
        }
    }

    /// Saves `session`, with the entries that are in no page and the driver's `requests`. The next
    /// save makes up for one that fails.
    async fn save(&mut self, mut session: Session, requests: Requests) -> bool {
        let (store, durable) = (&self.store, session.ended);
        let payload = |record: Vec<u8>| Payload {
            durable,
            ..record.into()
        };
        session.driver_usage.requests = requests;
        if self.unpaged.len() >= ATTEMPTS_PER_PAGE {
            self.pages += 1;
            let page = AttemptPage {
                page: self.unpaged.clone(),
            };
            let name = self.generation.page(self.id, self.pages);
            let page = payload(seal(&page));
            if store.put(&name, &page, &Condition::Any).await.is_err() {
                return false;
            }
            self.unpaged.clear();
        }
        // This write is billed too.
        session.driver_usage.requests.put += 1;
        session.attempts.splice(..0, self.unpaged.iter().cloned());
        let record = seal(&session);
        self.replace(&record, payload(record.clone())).await.is_ok()
    }

    /// Stores the session's `record`, which `payload` holds.
    async fn replace(&mut self, record: &[u8], payload: Payload) -> Result<(), StoreError> {
        let name = self.generation.session(self.id);
        loop {
            let condition = (self.etag.clone()).map_or(Condition::Absent, Condition::Matches);
            if let Written::Stored { etag } = self.store.write(&name, &payload, &condition).await? {
                self.etag = Some(etag);
                return Ok(());
            }
            // A try has landed unanswered, of this save or of one that was given up.
            self.etag = self.store.head(&name).await?.map(|it| it.etag);
            let is_this = |stored: &[u8]| Ok(stored == record);
            if optional(self.store.fetch(&name, 0..END, is_this).await)? == Some(true) {
                return Ok(());
            }
        }
    }
}
