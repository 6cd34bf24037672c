//! A [`JobSpec`] in the words of the command line.

use super::{JobSpec, Order};
use crate::shell::{flag, flags};
use crate::table::Format;

impl JobSpec {
    /// The options of `skysort sort` that ask for it, without its inputs and its output.
    pub fn options(&self) -> Vec<String> {
        let Self {
            source,
            transform,
            order,
            sink,
        } = self;
        let mut words = Vec::new();
        words.extend(flags("--include", &source.filter.include));
        words.extend(flags("--exclude", &source.filter.exclude));
        let keys = Vec::from_iter(order.by.iter().map(ToString::to_string));
        words.extend(flags("--by", (!keys.is_empty()).then(|| keys.join(","))));
        words.extend(flags("--record-size", source.record_size));
        let usual = Order::default();
        if (order.key_offset, order.key_size) != (usual.key_offset, usual.key_size) {
            words.extend(flag("--key-offset", order.key_offset));
            words.extend(flag("--key-size", order.key_size));
        }
        words.extend(flags("--format", source.format));
        words.extend(flags("--separator", source.separator));
        words.extend(flags("--quote", source.quote));
        words.extend(flags("--skip-lines", source.skip_lines));
        words.extend(flags("--to", sink.to_parquet.then_some(Format::Parquet)));
        words.extend(flags("--type", &transform.types));
        words.extend(flags("--names", &source.names));
        words.extend(flags("--select", &transform.select));
        words.extend(flags("--drop", &transform.drop));
        words.extend(flags("--where", &transform.condition));
        words.extend(flags("--null", &transform.nulls));
        words.extend(flags("--max-bad-rows", transform.max_bad_rows));
        words.extend(flags("--unique-by", &order.unique_by));
        words.extend(flags("--partition-by", &sink.partition_by));
        words.extend(flags("--compress", sink.compression));
        words.extend(flags(
            "--file-size",
            sink.file_bytes.map(|it| format!("{it}B")),
        ));
        let switches = [
            ("--header", source.header == Some(true)),
            ("--no-header", source.header == Some(false)),
            ("--no-folder-columns", transform.no_folder_columns),
            ("--allow-cut-files", transform.allow_cut_files),
            ("--join-spellings", transform.join_spellings),
            ("--unique", order.ties.unique && order.unique_by.is_empty()),
            ("--keep-together", order.ties.keep_together),
            ("--allow-unchecked-input", source.allow_unchecked_input),
            ("--allow-hidden", source.allow_hidden),
            ("--allow-unseen-log", source.allow_unseen_log),
        ];
        let set = switches.into_iter().filter(|(_, is_set)| *is_set);
        words.extend(set.map(|(name, _)| name.to_owned()));
        words
    }
}
