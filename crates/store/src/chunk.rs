//! The stretches that a payload is made of.

use std::fmt;
use std::sync::Arc;

use bytes::Bytes;

/// Some bytes of a [`Payload`](super::Payload). They may be held in a smaller form, and made only
/// as they are sent.
#[derive(Clone)]
pub struct Chunk(Form);

#[derive(Clone)]
enum Form {
    Whole(Bytes),
    Deferred {
        len: usize,
        held_bytes: usize,
        make: Arc<dyn Fn() -> Bytes + Send + Sync>,
    },
}

impl Chunk {
    /// The `len` bytes that `make` gives each time, from `held_bytes` of memory.
    pub fn deferred(
        len: usize,
        held_bytes: usize,
        make: impl Fn() -> Bytes + Send + Sync + 'static,
    ) -> Self {
        Self(Form::Deferred {
            len,
            held_bytes,
            make: Arc::new(make),
        })
    }

    /// How many bytes it has.
    pub fn size(&self) -> usize {
        match &self.0 {
            Form::Whole(bytes) => bytes.len(),
            Form::Deferred { len, .. } => *len,
        }
    }

    /// The memory that it takes.
    pub fn held_bytes(&self) -> usize {
        match &self.0 {
            Form::Whole(bytes) => bytes.len(),
            Form::Deferred { held_bytes, .. } => *held_bytes,
        }
    }

    /// Its bytes.
    pub fn contents(&self) -> Bytes {
        match &self.0 {
            Form::Whole(bytes) => bytes.clone(),
            Form::Deferred { make, .. } => make(),
        }
    }
}

impl From<Bytes> for Chunk {
    fn from(bytes: Bytes) -> Self {
        Self(Form::Whole(bytes))
    }
}

impl fmt::Debug for Chunk {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "a chunk of {} bytes", self.size())
    }
}
