//! Making files of test data.

use std::ops::Range;

use skysort_core::cuts::rank;
use skysort_core::records::{Encoded, Generator, Layout, Summary};
use skysort_core::table::Table;
use skysort_core::task::Stop;

use crate::worker::cell::{PageWriter, labelled, write_plain};
use crate::worker::invocation::{Invocation, compute};
use crate::worker::outbox::{Cell, Outbox};
use crate::worker::pool::Pool;
use crate::worker::stop::table_stop;

pub(in crate::worker) async fn generate(
    invocation: &Invocation,
    generator: Generator,
    files: u32,
    outbox: Outbox,
) -> Result<(), Stop> {
    let Invocation { layout, budget, .. } = *invocation;
    let table = invocation.task.context.form.table().cloned();
    let cells = invocation.task.cells.clone();
    let page_bytes = budget.page_bytes();
    let maker = Maker {
        generator,
        pool: Pool::new(page_bytes, budget.sort_pool_bytes() / page_bytes),
        outbox,
    };
    compute(move || {
        for cell in cells {
            let first = |cell| rank(generator.records, files, cell);
            let records = first(cell)..first(cell + 1);
            maker.outbox.send(match &table {
                Some(table) => maker.clicks(table, budget.codec_bytes(), cell, records)?,
                None => maker.fixed(layout, cell, records)?,
            })?;
        }
        Ok(())
    })
    .await
}

struct Maker {
    generator: Generator,
    pool: Pool,
    outbox: Outbox,
}

impl Maker {
    fn fixed(&self, layout: Layout, cell: u32, mut records: Range<u64>) -> Result<Cell, Stop> {
        write_plain(layout, &self.pool, cell, |out| {
            let count = layout
                .count(out.len() as u64)
                .min(records.end - records.start);
            let bytes = count as usize * layout.record_size();
            self.generator
                .fill(&layout, records.start, &mut out[..bytes]);
            records.start += count;
            self.outbox.advance(bytes as u64);
            Ok(bytes)
        })
    }

    fn clicks(
        &self,
        table: &Table,
        encoder_bytes: u64,
        cell: u32,
        records: Range<u64>,
    ) -> Result<Cell, Stop> {
        let click_bytes = Generator::click_bytes(table.format);
        let counted = records.inspect(|_| self.outbox.advance(click_bytes));
        let mut pages = PageWriter::new(&self.pool);
        let totals = skysort_tables::write_clicks(
            &self.generator,
            counted,
            table,
            encoder_bytes,
            &mut pages,
        );
        let payload = pages.into_payload();
        let summary = Summary {
            totals: totals.map_err(table_stop)?,
            encoded: Some(Box::new(Encoded {
                bytes: payload.bytes(),
                crc32: payload.crc32,
                ..Encoded::default()
            })),
            ..Summary::default()
        };
        Ok(labelled(cell, summary, payload))
    }
}
