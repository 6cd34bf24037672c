//! Saving a session, in the background and in order.

use std::time::Duration;

use futures::future::OptionFuture;
use skysort_core::formats::sealed::seal;
use skysort_core::formats::session::{AttemptEntry, AttemptPage, Session};
use skysort_core::names::Generation;
use tokio_util::task::AbortOnDropHandle;

use crate::driver::take_finished;
use crate::store::{Condition, Payload, Store};

/// At about 400 bytes each, this many take 2% of a 20 Mbit/s link when they are saved every 2 s.
pub(in crate::driver) const ATTEMPTS_PER_PAGE: usize = 256;
/// How long a driver that is leaving waits to save its session, which no result depends on.
pub(in crate::driver) const CLOSING_PATIENCE: Duration = Duration::from_secs(5);

/// Writes the record and the pages of one session.
pub(in crate::driver) struct Writer {
    store: Store,
    generation: Generation,
    id: u32,
    pages: u32,
    /// The entries of closed rows that are in no stored page.
    unpaged: Vec<AttemptEntry>,
    /// The save that is under way. It gives back the attempts of a page that it could not store.
    saving: Option<AbortOnDropHandle<Vec<AttemptEntry>>>,
}

impl Writer {
    pub fn new(store: &Store, generation: Generation, id: u32) -> Self {
        Self {
            store: store.clone(),
            generation,
            id,
            pages: 0,
            unpaged: Vec::new(),
            saving: None,
        }
    }

    /// Includes the entries of closed rows in the next save.
    pub fn extend(&mut self, attempts: Vec<AttemptEntry>) {
        self.unpaged.extend(attempts);
    }

    /// Whether no save is under way, which could land after the next one.
    pub fn is_idle(&mut self) -> bool {
        if let Some(unsaved) = take_finished(&mut self.saving) {
            self.unpaged.splice(..0, unsaved);
        }
        self.saving.is_none()
    }

    /// Starts to save `session`, with the entries that are in no page.
    pub fn start(&mut self, mut session: Session) {
        let mut page = AttemptPage::default();
        if self.unpaged.len() >= ATTEMPTS_PER_PAGE {
            page.page = std::mem::take(&mut self.unpaged);
            self.pages += 1;
        }
        session.attempts.splice(..0, self.unpaged.iter().cloned());
        let store = self.store.clone();
        let page_name = self.generation.page(self.id, self.pages);
        let name = self.generation.session(self.id);
        let save = async move {
            let put = async |name, record: Vec<u8>| {
                let payload = Payload {
                    durable: session.ended,
                    ..record.into()
                };
                store.put(name, &payload, &Condition::Any).await
            };
            if !page.page.is_empty() && put(&page_name, seal(&page)).await.is_err() {
                return page.page;
            }
            // The next save makes up for one that fails.
            let _ = put(&name, seal(&session)).await;
            Vec::new()
        };
        self.saving = Some(AbortOnDropHandle::new(tokio::spawn(save)));
    }

    /// Saves `session` after any save that is under way, and waits for that, but not for long.
    pub async fn save(&mut self, session: Session) {
        let save = async {
            self.wait().await;
            self.start(session);
            self.wait().await;
        };
        let _ = tokio::time::timeout(CLOSING_PATIENCE, save).await;
    }

    async fn wait(&mut self) {
        let unsaved = OptionFuture::from(self.saving.as_mut()).await;
        self.saving = None;
        self.unpaged
            .splice(..0, unsaved.and_then(Result::ok).unwrap_or_default());
    }
}
