//! Completing a request from a little of a few files.

use bytes::Bytes;
use skysort_core::formats::manifest::Manifest;
use skysort_core::table::{
    Compression, Format, Key, KeyRequest, KeyType, Request, Table, find_columns,
};

use crate::text::{self, Head};
use crate::transform::Projection;
use crate::{Error, Listing, parquet, partitions, spellings};

/// The ends of one input file.
#[derive(Clone, Debug)]
pub struct Sample {
    /// What to call it in a message. It ends with the file's name.
    pub name: String,
    /// The size of the whole file, which is not 0.
    pub file_bytes: u64,
    /// Its first bytes, or all of them.
    pub head: Bytes,
    /// Its last bytes.
    pub tail: Bytes,
}

impl Sample {
    /// How many of the file's last bytes [`infer`] needs, as far as those that are here can tell.
    pub fn wanted_tail_bytes(&self) -> u64 {
        if self.is_parquet() {
            parquet::wanted_tail_bytes(self)
        } else {
            0
        }
    }

    /// Whether the file is compressed as a whole, and so cannot be divided.
    pub fn is_compressed(&self) -> bool {
        text::compression(&self.head) != Compression::None
    }

    /// Whether it may be delimited text with a header, as far as `request` and its first bytes tell.
    pub fn may_have_header(&self, request: &Request) -> bool {
        let apparent = || Head::new(self, &self.name, request).ok()?.apparent_format();
        let has_none = request.header == Some(false) || !request.names.is_empty();
        !has_none
            && matches!(
                request.format.or_else(apparent),
                Some(Format::Csv | Format::Tsv)
            )
    }

    pub(crate) fn is_parquet(&self) -> bool {
        is_parquet(&self.name, &self.head)
    }
}

/// Whether the file called `name` starts, with `head`, as Parquet does. In text, a header could start with
/// the same letters, but would go on with something that can be printed.
pub(crate) fn is_parquet(name: &str, head: &[u8]) -> bool {
    match head {
        [b'P', b'A', b'R', b'1' | b'E', next, ..] => {
            !next.is_ascii_graphic() && !next.is_ascii_whitespace() || name.ends_with(".parquet")
        }
        _ => false,
    }
}

/// What a sample shows.
#[derive(Clone, Debug)]
pub struct Inferred {
    /// The request, completed.
    pub table: Table,
    /// Stored rows from the start of each file, a few hundred kB in all. There may be none.
    pub rows: Vec<u8>,
    /// About how many bytes of rows one byte of input gives.
    pub expansion: f64,
    /// Whether a sampled file is compressed as a whole, and so cannot be divided.
    pub is_compressed: bool,
}

/// The table that `request` means, for an input with these `samples`. The first is of its first
/// file.
pub fn infer(request: &Request, samples: &[Sample]) -> Result<Inferred, Error> {
    infer_in(
        request,
        &Listing {
            request: request.clone(),
            ..Listing::default()
        },
        samples,
    )
}

/// As [`infer`], for an input that has this `listing`.
pub fn infer_in(
    request: &Request,
    listing: &Listing,
    samples: &[Sample],
) -> Result<Inferred, Error> {
    listing.check_folders_above_results()?;
    let folders = &listing.folders;
    let parquet = samples.iter().find(|sample| sample.is_parquet());
    let other = samples.iter().find(|sample| !sample.is_parquet());
    let mut inferred = match (request.format, parquet, other) {
        (Some(Format::Parquet), None, None) => Err(Error::Input(text::ALL_EMPTY.to_owned())),
        (Some(Format::Parquet), ..) | (None, Some(_), None) => {
            parquet::infer(request, listing, samples)
        }
        (_, Some(_), Some(_)) if request.to_parquet => infer_mixed(request, listing, samples),
        (None, Some(parquet), Some(other)) => {
            let what = mixed(&parquet.name, "Parquet", &other.name);
            Err(Error::Input(format!(
                "{what}, or pass --to parquet to sort them together"
            )))
        }
        _ => infer_text(request, listing, samples),
    }?;
    let (format, dialect) = (&inferred.table.format, &inferred.table.dialect);
    if dialect.is_none() && (request.separator.is_some() || request.quote.is_some()) {
        return Err(Error::Input(format!(
            "--separator and --quote are for CSV and TSV, and the input is {format}. Leave them \
             out, or pass --format csv"
        )));
    }
    if dialect.is_none() && request.header.is_some() {
        return Err(Error::Input(format!(
            "--header and --no-header are for CSV and TSV, and the input is {format}. Leave them \
             out, or pass --format csv"
        )));
    }
    if dialect.is_none() && !request.names.is_empty() {
        return Err(Error::Input(format!(
            "--names is for CSV and TSV, and the input is {format}. Leave it out, or pass --format csv"
        )));
    }
    // The one weekly command of a table may meet either format.
    if *format == Format::Parquet
        && !request.edits.nulls.is_empty()
        && request.target.is_none()
        && request.types.is_empty()
    {
        return Err(Error::Input(
            "--null is for text and for strings that --type reads, and the input is Parquet. Leave it out".to_owned(),
        ));
    }
    if *format == Format::Parquet && request.skip_lines.is_some() {
        let what = "--skip-lines is for text, and the input is Parquet. Leave it out";
        return Err(Error::Input(what.to_owned()));
    }
    inferred.table.unique_keys = request.unique_keys;
    // A table that is the input has been given its `--type`s.
    inferred.table.target = inferred.table.target.take().or(request.target.clone());
    // They may be many, and each task carries the table.
    inferred
        .table
        .target
        .iter_mut()
        .for_each(|it| it.other_folders.clear());
    partitions::settle(&mut inferred.table, request);
    if inferred.table.output == Format::Parquet {
        inferred.table.file_bytes = request.file_bytes;
    }
    let mut unseen = inferred.table.schema.unseen.clone();
    unseen.retain(|it| !inferred.table.schema.excused.contains(it));
    for name in unseen {
        let note = format!(
            "the sample has no `{name}`, and unless a later row has, the job fails once it has read them all"
        );
        inferred.table.notes.push(note);
    }
    if !request.no_folder_columns {
        inferred.table.notes.extend(folders.root_notes());
    }
    inferred.table.skip_lines = request.skip_lines;
    inferred.table.no_folder_columns = request.no_folder_columns;
    listing.note_history(&mut inferred.table);
    spellings::note(&mut inferred.table, listing)?;
    partitions::complete_sample(&mut inferred);
    Ok(inferred)
}

/// The table that `request` means for a result with no rows, if its `manifest` has the format and
/// the columns that are asked for.
pub fn infer_empty(request: &Request, manifest: &Manifest) -> Option<Inferred> {
    let own = manifest.form.table()?.of_result();
    let names = Vec::from_iter(manifest.schema.iter().map(|it| &it.name));
    let key = |asked: KeyRequest| {
        let name = match find_columns(&names, &asked.name)[..] {
            [index] => names[index].clone(),
            _ if names.is_empty() => asked.name,
            _ => own.dialect.as_ref()?.numbered(&asked.name)?.clone(),
        };
        let earlier = own.keys.iter().find(|it| it.name == name);
        Some(Key {
            key_type: (asked.key_type.or(earlier.map(|it| it.key_type))).unwrap_or(KeyType::Text),
            name,
            descending: asked.descending,
        })
    };
    let keys = request
        .keys_or_line()
        .into_iter()
        .map(key)
        .collect::<Option<_>>()?;
    let (output, compression) = match request.to_parquet {
        true => (Format::Parquet, Compression::Zstd),
        false => (own.output, own.compression),
    };
    let mut table = own.with(|it| {
        it.keys = keys;
        it.output = output;
        it.compression = request.compression.unwrap_or(compression);
        it.types = request.types.clone();
        it.columns_of_no_rows = match it.format {
            Format::Parquet => manifest.schema.clone(),
            _ => Vec::new(),
        };
        it.is_result = false;
        it.keeps_partition_columns = false;
        it.unique_keys = request.unique_keys;
        it.order_version = Table::ORDER_VERSION;
    });
    partitions::settle(&mut table, request);
    (table.edits.select, table.edits.drop) =
        (request.edits.select.clone(), request.edits.drop.clone());
    for name in request
        .edits
        .select
        .iter()
        .filter(|it| find_columns(&names, it).is_empty())
    {
        table
            .paths
            .insert(name.clone(), name.split('.').map(str::to_owned).collect());
    }
    text::project_dialect(&mut table);
    let (projection, all) = (Projection::of(&table), &table.columns_of_no_rows);
    let kept = projection.arrange(all.iter().map(|it| it.name.as_str()));
    table.columns_of_no_rows = Vec::from_iter(kept.iter().map(|it| all[it.0].clone()));
    request.names(&table).then(|| Inferred {
        table,
        rows: Vec::new(),
        expansion: 1.0,
        is_compressed: false,
    })
}

/// The table of the text among `samples`, which takes the Parquet files among them too. A key that those
/// have sorts as it does there.
fn infer_mixed(
    request: &Request,
    listing: &Listing,
    samples: &[Sample],
) -> Result<Inferred, Error> {
    let (of_parquet, of_text): (Vec<_>, Vec<_>) =
        samples.iter().cloned().partition(Sample::is_parquet);
    let listing = &Listing {
        is_mixed: true,
        ..listing.clone()
    };
    let stored = parquet::infer(request, listing, &of_parquet)?;
    let listing = &Listing {
        beside: Some(Box::new(stored.table.clone())),
        stored_paths: parquet::paths_in_samples(&of_parquet)?,

        ..listing.clone()
    };
    let mut text = infer_text(request, listing, &of_text)?;
    let table = &mut text.table;
    table.has_parquet = true;
    table.keeps_partition_columns = stored.table.keeps_partition_columns;
    for (own, stored) in table
        .unsettled_partitions
        .iter_mut()
        .zip(&stored.table.unsettled_partitions)
    {
        own.clock = stored.clock.or(own.clock);
    }

    table
        .schema
        .unseen
        .retain(|name| stored.table.schema.unseen.contains(name));
    table
        .pruning
        .retain(|name| stored.table.pruning.contains(name));

    table.schema.local_times = stored.table.description.schema.local_times;
    table.schema.dropped_from_strings = stored.table.description.schema.dropped_from_strings;
    let [text_bytes, stored_bytes] =
        [&of_text, &of_parquet].map(|it| it.iter().map(|it| it.file_bytes as f64).sum::<f64>());
    text.expansion = (text.expansion * text_bytes + stored.expansion * stored_bytes)
        / (text_bytes + stored_bytes);
    Ok(text)
}

fn infer_text(request: &Request, listing: &Listing, samples: &[Sample]) -> Result<Inferred, Error> {
    let heads = samples
        .iter()
        .map(|sample| Head::new(sample, listing.folders.path(sample), request))
        .collect::<Result<Vec<_>, _>>()?;
    let format_of = |head: &Head<'_>| match listing.result_of(head.path).map(|it| it.table.output) {
        Some(Format::Jsonl) => Some(Format::Jsonl),
        Some(Format::Csv | Format::Tsv) => Some(Format::Csv),
        _ => head.apparent_format(),
    };
    let seems = |format| heads.iter().find(|head| format_of(head) == Some(format));
    let is_delimited = request.separator.is_some()
        || request.quote.is_some()
        || request.header.is_some()
        || !request.names.is_empty();
    let format = match (request.format, seems(Format::Jsonl), seems(Format::Csv)) {
        (Some(format), ..) => format,
        _ if text::are_lines(request, listing) => Format::Lines,
        (None, Some(json), Some(other)) => return Err(mixed(json.name(), "JSON", other.name())),
        (None, Some(_), None) => Format::Jsonl,
        (None, None, Some(_)) => Format::Csv,
        // No rows need no header, if a table has the columns.
        (None, None, None)
            if request.target.iter().any(|it| it.columns.is_some())
                && text::is_whole(listing, &heads)
                && !is_delimited =>
        {
            Format::Jsonl
        }
        (None, None, None) => heads
            .iter()
            .find_map(Head::named_format)
            .unwrap_or(Format::Csv),
    };
    text::infer(request, listing, format, &heads)
}

/// The error for an input in which the file `one` is in `format`, and the `other` is not.
fn mixed(one: &str, format: &str, other: &str) -> Error {
    Error::Input(format!(
        "the input mixes formats: {one} is {format}, and {other} is not. Leave the files of one \
         format out"
    ))
}
