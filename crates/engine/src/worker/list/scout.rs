//! Finding where to divide the names in a folder, without listing them.
//!
//! A *probe* asks for the one name that follows all those with some prefix. Probes find the first
//! place at which a range's names differ, and the characters there, each of which becomes a range.
//! The same names always give the same ranges. A wrong answer makes them uneven and loses no name,
//! since they always cover all strings.

use futures::future::try_join_all;
use skysort_core::input::KeyRange;

use super::names::first_names;
use crate::store::{Query, Store, StoreError};

/// The characters at one place are found one after another, so the last of these gets all the rest.
const MOST_BRANCHES: usize = 64;
const MOST_LEVELS: usize = 8;

/// A range, and the first name in it.
#[derive(Clone)]
struct Branch {
    names: KeyRange,
    first: String,
}

/// Divides the `names` in `folder` into at most `most` ranges.
pub(super) async fn divide(
    folder: &Store,
    names: &KeyRange,
    most: usize,
) -> Result<Vec<KeyRange>, StoreError> {
    let Some(first) = probe(folder, names, names.after.clone()).await? else {
        return Ok(vec![names.clone()]);
    };
    let names = names.clone();
    let mut branches = vec![Branch { names, first }];
    for _ in 0..MOST_LEVELS {
        let before = branches.len();
        let forks = Vec::from_iter(branches.into_iter().map(|branch| fork(folder, branch)));
        branches = try_join_all(forks).await?.concat();
        if branches.len() == before || 3 * branches.len() > most {
            break;
        }
    }
    let groups = branches.chunks(branches.len().div_ceil(most));
    let join = |group: &[Branch]| group[0].names.through(&group[group.len() - 1].names);
    Ok(groups.map(join).collect())
}

/// A branch for each character at the first place where the names of `rest` differ.
async fn fork(folder: &Store, mut rest: Branch) -> Result<Vec<Branch>, StoreError> {
    // A name that all the others start with, such as a folder's marker, shows no such place.
    while rest.beyond(folder, usize::MAX).await?.is_none() {
        match probe(folder, &rest.names, rest.first.clone()).await? {
            Some(second) => rest.first = second,
            None => return Ok(vec![rest]),
        }
    }
    let (mut shared, mut differing) = (0, rest.first.chars().count());
    while differing - shared > 1 {
        let middle = shared.midpoint(differing);
        match rest.beyond(folder, middle).await? {
            Some(_) => differing = middle,
            None => shared = middle,
        }
    }
    let mut branches = Vec::new();
    while branches.len() + 1 < MOST_BRANCHES
        && let Some(first) = rest.beyond(folder, differing).await?
    {
        let names = rest.names.split_off(rest.bound(differing));
        branches.push(std::mem::replace(&mut rest, Branch { names, first }));
    }
    branches.push(rest);
    Ok(branches)
}

impl Branch {
    /// What sorts after the names that share so many `characters` with its first.
    fn bound(&self, characters: usize) -> String {
        let shared = self.first.chars().take(characters);
        shared.chain([char::MAX]).collect()
    }

    /// The first of its names that does not share them.
    async fn beyond(
        &self,
        folder: &Store,
        characters: usize,
    ) -> Result<Option<String>, StoreError> {
        probe(folder, &self.names, self.bound(characters)).await
    }
}

/// The first of the `names` in `folder` that is greater than `after`.
async fn probe(
    folder: &Store,
    names: &KeyRange,
    after: String,
) -> Result<Option<String>, StoreError> {
    let query = Query {
        after: Some(after.clone()).filter(|it| !it.is_empty()),
        // The first may be the folder's own marker.
        limit: Some(2),
        ..Query::default()
    };
    let found = first_names(folder, &query).await?.objects;
    let next = found.into_iter().map(|it| it.path).find(|it| *it > after);
    Ok(next.filter(|it| names.includes(it)))
}
