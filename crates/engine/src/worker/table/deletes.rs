//! Reaching the delete files of an input that is an Iceberg table.

use std::sync::Arc;

use skysort_core::formats::sealed::unseal;
use skysort_core::input::Piece;
use skysort_core::table::Table;
use skysort_core::task::Stop;
use skysort_tables::DeleteReader;
use tokio::runtime::Handle;

use super::file::{StoredFile, read_error};
use crate::store::END;
use crate::worker::input_stop;
use crate::worker::invocation::Invocation;
use crate::worker::outbox::Outbox;
use crate::worker::pieces::Origin;

/// A reader of the delete files that the job of `invocation` has pinned for the input of `table`. A result has none.
pub(super) async fn reader(
    invocation: &Invocation,
    outbox: &Outbox,
    table: &Table,
) -> Result<DeleteReader, Stop> {
    let name = table.target.as_ref().and_then(|it| it.deletes.as_ref());
    let deletes = match name.filter(|_| !table.is_result) {
        Some(name) => Box::pin(invocation.output.fetch(name, 0..END, unseal))
            .await
            .map_err(input_stop)?,
        None => Default::default(),
    };
    let (stores, runtime) = (invocation.stores.clone(), Handle::current());
    let (halted, memory_bytes) = (outbox.halted.clone(), invocation.budget.decoder_bytes());
    Ok(DeleteReader::new(
        (table, Arc::new(deletes)),
        memory_bytes,
        move |file| {
            let _on_io_thread = runtime.enter();
            let origin = Origin::new(&stores, &file.folder).map_err(read_error)?;
            let whole = Piece::new(&file.pin, 0..file.pin.bytes);
            Ok(Arc::new(StoredFile::new(&origin, &whole, &halted)))
        },
    ))
}
