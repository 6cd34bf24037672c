//! Carrying on without part of the store.
//!
//! Each of a job's intermediates has [`HOMES`] places where it may lie, each a name of its own and,
//! as far as there are any, in a bucket of its own. It is written to the first home that takes it,
//! and read from the first that has it. Its bytes and checksums depend on its name and not on its
//! home, so nobody need be told where it is. A copy of a run that was misread fails its
//! [`Fingerprint`](skysort_core::formats::frame::Fingerprint). While all is well, only first homes are used.
//!
//! A [`Doubt`] decides when a home is given up.

#[cfg(test)]
mod tests;

use std::collections::VecDeque;
use std::sync::PoisonError;
use std::time::Duration;

use futures::future::BoxFuture;
use skysort_core::names::HOME_MARK;
use tokio::sync::MutexGuard;
use tokio::time::timeout;

use super::policy::{Backoff, Doubt, Op, Proof};
use super::stripes::{HOMES, Home};
use super::{Fault, Result, Store, StoreError};

/// How long a reader waits for another to search the later homes of its name.
const SEARCH_WAIT: Duration = Duration::from_secs(1);

/// Which homes of a name a [`Store`] uses.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum Reach {
    /// All. An object is missing only if no home that answers has it.
    All,
    /// The same, and a listing waits longer for a bucket that fails.
    Thorough,
    /// Those up to the first that answers.
    Near,
    /// This one, until it is given up.
    Only(usize),
    /// The first, for as long as patience lasts.
    First,
}

impl Store {
    /// The same folder, for a reader who expects objects to be missing and can bear a wrong "no".
    /// It believes the first home that answers, so a "no" takes one request.
    #[must_use]
    pub fn at_a_glance(&self) -> Self {
        self.reaching(Reach::Near)
    }

    /// The same folder, for one who will make again all that a listing leaves out.
    #[must_use]
    pub fn thoroughly(&self) -> Self {
        self.reaching(Reach::Thorough)
    }

    /// What it takes for a listing to leave a bucket out.
    pub(super) fn proof_for_listing(&self) -> Proof {
        match self.reach {
            Reach::Thorough => Proof::Lasting,
            _ => Proof::Firm,
        }
    }

    /// The homes of `name` in the order that a writer tries them, each with its number. Each is a
    /// folder whose requests fail with [`StoreError::Dead`] once it is given up, but for the last.
    pub fn homes(&self, name: &str) -> impl Iterator<Item = (usize, Self)> + use<'_> {
        let count = if self.stripes.has_homes(name) {
            HOMES
        } else {
            0
        };
        let homes = (0..count).map(|number| (number, self.reaching(Reach::Only(number))));
        // What every home refuses, such as a write without permission, is no fault of any one.
        homes.chain([(0, self.reaching(Reach::First))])
    }

    /// What `request` gives at the first of the homes of `name` that is not given up.
    pub(super) async fn at_first_home<T, F: Future<Output = Result<T>>>(
        &self,
        name: &str,
        request: impl Fn(Self) -> F,
    ) -> Result<T> {
        if let Reach::Only(_) | Reach::First = self.reach {
            return request(self.clone()).await;
        }
        for (_, home) in self.homes(name) {
            match request(home).await {
                Err(error @ StoreError::Dead(..)) => tracing::debug!(%error, "trying another home"),
                answer => return answer,
            }
        }
        unreachable!("the last home is never given up")
    }

    /// The home of `name` that this folder is for, and the doubt that gives it up on some `proof`.
    pub(super) fn home<'a>(&'a self, name: &'a str, proof: Proof) -> (Home<'a>, Option<Doubt<'a>>) {
        match self.reach {
            Reach::Only(number) => {
                self.note_use(name, number);
                let doubt = Doubt::new(&self.stripes, name, number, proof);
                (self.stripes.home(name, number), Some(doubt))
            }
            _ => (self.stripes.home(name, 0), None),
        }
    }

    /// What `read` gives at the first home that has `name`. An object is missing if all the homes
    /// that might have it are dead. The answers to a read that `is_terse` do not say why it failed.
    pub(super) async fn look_up<'a, T: Send>(
        &'a self,
        name: &'a str,
        is_terse: bool,
        read: impl for<'h> Fn(&'h Home<'a>) -> BoxFuture<'h, Result<T, Fault>> + Sync,
    ) -> Result<T> {
        let ask = async |home: Home<'a>, doubt: Option<Doubt<'a>>| {
            let backoff = Backoff::new(self.policy());
            let backoff = backoff.doubting(doubt.map(|it| it.terse(is_terse)));
            (self.policy())
                .run_with(backoff, Op::Get, || home.url(), || read(&home))
                .await
        };
        let mut last_proof = match self.reach {
            Reach::All | Reach::Thorough if self.stripes.has_homes(name) => Proof::Firm,
            Reach::Near if self.stripes.has_homes(name) => Proof::Brief,
            _ => {
                let (home, doubt) = self.home(name, Proof::Brief);
                return ask(home, doubt).await;
            }
        };
        // A home that fails is passed over at once. It is waited for only when a later one lacks the
        // object, since a writer would have stopped there.
        let (mut unasked, mut failed) = (0..HOMES, VecDeque::new());
        let (mut was_missing, mut missing) = (false, None);
        let mut _turn = None;
        loop {
            let is_waiting = unasked.is_empty() || was_missing && !failed.is_empty();
            let (number, proof) = match is_waiting {
                true => (failed.pop_front(), last_proof),
                false => (unasked.next(), Proof::None),
            };
            let Some(number) = number else {
                return Err(StoreError::Missing(
                    missing.unwrap_or_else(|| self.url(name)),
                ));
            };
            let doubt = Doubt::new(&self.stripes, name, number, proof);
            match ask(self.stripes.home(name, number), Some(doubt)).await {
                Err(StoreError::Dead(..)) if !is_waiting => {
                    failed.push_back(number);
                    was_missing = false;
                }
                Err(error @ StoreError::Dead(..)) => {
                    missing = Some(format!("{error}; and another copy"));
                    // Part of the store is dead, then. With few buckets that has several of the homes.
                    last_proof = Proof::Brief;
                }
                Err(StoreError::Missing(_)) if self.reach == Reach::Near => unasked = 0..0,
                Err(StoreError::Missing(_)) => {
                    was_missing = true;
                    if number == 0 && !is_waiting {
                        _turn = self.turn_to_search().await;
                    }
                }
                answer => return answer.inspect(|_| self.note_use(name, number)),
            }
        }
    }

    /// A client's first search of the later homes is made alone, for as long as the guard is held. If all
    /// of a merger's sources have been deleted, it then stops after one search and not after hundreds.
    async fn turn_to_search(&self) -> Option<MutexGuard<'_, bool>> {
        let turn = timeout(SEARCH_WAIT, self.stripes.has_searched.lock());
        let mut has_searched = turn.await.ok()?;
        let is_first = !std::mem::replace(&mut *has_searched, true);
        is_first.then_some(has_searched)
    }

    /// The homes in which this client has written or found `name`, and those before them.
    pub(super) fn used_homes<'a>(&'a self, name: &'a str) -> impl Iterator<Item = Home<'a>> {
        let moved = self.stripes.moved.lock();
        let moved = moved.unwrap_or_else(PoisonError::into_inner);
        let last = moved.get(name).copied().unwrap_or(0);
        (0..=last).map(move |number| self.stripes.home(name, number))
    }

    /// Takes in that a listing has shown `key`.
    pub(super) fn note_listed(&self, key: &str) {
        if let Some((name, number)) = key.rsplit_once(HOME_MARK)
            && let Ok(number @ ..HOMES) = number.parse()
        {
            self.note_use(name, number);
        }
    }

    fn note_use(&self, name: &str, number: usize) {
        if number > 0 {
            let moved = self.stripes.moved.lock();
            let mut moved = moved.unwrap_or_else(PoisonError::into_inner);
            let last = moved.entry(name.to_owned()).or_default();
            *last = number.max(*last);
        }
    }

    fn reaching(&self, reach: Reach) -> Self {
        Self {
            reach,
            ..self.clone()
        }
    }
}
