//! The broad kinds of value that text can have.

use serde::{Deserialize, Serialize};

/// Values of one kind can share a typed column, whose width then comes from all of them.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum ValueKind {
    /// True or false.
    Boolean,
    /// An integer or a fraction.
    Number,
    /// A date, or a time without a zone.
    LocalTime,
    /// A time with a zone.
    UtcTime,
    /// Any other single value.
    String,
    /// An object of JSON.
    Object,
    /// An array of JSON.
    Array,
}
