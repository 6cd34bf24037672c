//! Reading the records that tell drivers and watchers what to do.
//!
//! Their absence is an order: to leave, or to begin. So a record that is misread never passes for absent or damaged.

use serde::de::DeserializeOwned;
use skysort_core::formats::sealed::unseal;

use crate::error::{Error, Result};
use crate::store::{Store, StoreError};

/// What the store holds under a record's name.
pub(super) enum Record<T> {
    Sound(T),
    Absent,
    /// Many readings agree on bytes that are no such record.
    Damaged(Error),
}

impl<T: DeserializeOwned> Record<T> {
    /// Fails as in an outage if the record is misread for all the patience.
    pub async fn read(store: &Store, name: &str) -> Result<Self> {
        match store.fetch_patiently(name, unseal).await {
            Err(StoreError::Missing(_)) => Ok(Self::Absent),
            Err(damage @ StoreError::Damaged(..)) => Ok(Self::Damaged(damage.into())),
            fetched => Ok(Self::Sound(fetched?)),
        }
    }

    pub fn sound(self) -> Option<T> {
        match self {
            Self::Sound(record) => Some(record),
            Self::Absent | Self::Damaged(_) => None,
        }
    }
}
