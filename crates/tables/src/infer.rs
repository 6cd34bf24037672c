//! Completing a request from a little of a few files.

use bytes::Bytes;
use skysort_core::formats::manifest::Manifest;
use skysort_core::table::{
    Compression, Format, Key, KeyRequest, KeyType, Request, Table, find_columns, is_same_name,
};

use crate::listing::job_of;
use crate::text::{self, Head};
use crate::types::{Type, Types, lookalike};
use crate::{Error, Folders, Listing, parquet, spellings};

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

    /// Whether it starts as Parquet does. In text, a header could start with the same letters, but
    /// would go on with something that can be printed.
    fn is_parquet(&self) -> bool {
        match self.head[..] {
            [b'P', b'A', b'R', b'1' | b'E', next, ..] => {
                !next.is_ascii_graphic() && !next.is_ascii_whitespace()
                    || self.name.ends_with(".parquet")
            }
            _ => false,
        }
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
    infer_in(request, &Listing::default(), samples)
}

/// As [`infer`], for an input that has this `listing`.
pub fn infer_in(
    request: &Request,
    listing: &Listing,
    samples: &[Sample],
) -> Result<Inferred, Error> {
    let folders = &listing.folders;
    let parquet = samples.iter().find(|sample| sample.is_parquet());
    let other = samples.iter().find(|sample| !sample.is_parquet());
    let mut inferred = match (request.format, parquet, other) {
        (Some(Format::Parquet), None, None) => Err(Error::Input(text::ALL_EMPTY.to_owned())),
        (Some(Format::Parquet), ..) | (None, Some(_), None) => {
            let mut inferred = parquet::infer(request, folders, samples)?;
            check_string_keys(request, listing, &mut inferred.table, samples).map(|()| inferred)
        }
        (None, Some(parquet), Some(other)) => Err(mixed(&parquet.name, "Parquet", &other.name)),
        _ => infer_text(request, listing, samples),
    }?;
    let Table {
        format, dialect, ..
    } = &inferred.table;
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
    if *format == Format::Parquet && !request.types.iter().all(|given| folders.has(&given.name)) {
        let what =
            "--type is for text and the values of folders, and the input is Parquet. Leave it out";
        return Err(Error::Input(what.to_owned()));
    }
    inferred.table.no_folder_columns = request.no_folder_columns;
    inferred.table.folder_values = spellings::remember(&inferred.table, listing)?;
    inferred.table.has_all_notes = spellings::keeps_all_notes(&inferred.table, listing);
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
    let keys = request.keys_or_line().into_iter().map(key);
    let (output, compression) = match request.to_parquet {
        true => (Format::Parquet, Compression::Zstd),
        false => (own.output, own.compression),
    };
    let table = Table {
        keys: keys.collect::<Option<_>>()?,
        output,
        compression: request.compression.unwrap_or(compression),
        types: request.types.clone(),
        columns_of_no_rows: match own.output {
            Format::Parquet => manifest.schema.clone(),
            _ => Vec::new(),
        },
        is_result: false,
        ..own
    };
    request.names(&table).then(|| Inferred {
        table,
        rows: Vec::new(),
        expansion: 1.0,
        is_compressed: false,
    })
}

/// Refuses a key of `table`, which is Parquet, if it is text only because numbers or timestamps had
/// to be stored as strings: by an earlier job, or to keep the spelling of folders. One that only its
/// rows can show to be so is noted as a guess, which workers check.
fn check_string_keys(
    request: &Request,
    listing: &Listing,
    table: &mut Table,
    samples: &[Sample],
) -> Result<(), Error> {
    for (index, (asked, key)) in request.keys.iter().zip(&table.keys).enumerate() {
        let is_given = (request.types.iter()).any(|it| is_same_name(&it.name, &key.name));
        if asked.key_type.is_some() || is_given || key.key_type != KeyType::Text {
            continue;
        }
        for earlier in &listing.results {
            let same = earlier.table.keys.iter().find(|it| it.name == key.name);
            if let Some(same) = same.filter(|same| same.key_type != KeyType::Text)
                && !parquet::has_only_nulls(&earlier.profile, &key.name)
            {
                let by = |key_type| text::by_with(&table.keys, index, key_type);
                return Err(Error::Input(format!(
                    "{}: `{}` is stored as strings, but this result was sorted by it as a {}. Pass \
                     {} for that order, or {}",
                    earlier.name,
                    key.name,
                    same.key_type,
                    by(same.key_type),
                    by(KeyType::Text)
                )));
            }
        }
        check_converted(listing, &table.keys, index, samples)?;
        if may_be_numbers(listing, &key.name, samples) {
            table.guesses.key_types.push(key.name.clone());
        }
        let alone = Request {
            keys: vec![asked.clone()],
            ..Request::default()
        };
        // A file's own strings are text.
        let has_column = |sample: &Sample| {
            job_of(listing.folders.path(sample)).is_none()
                && parquet::infer(&alone, &Folders::default(), std::slice::from_ref(sample)).is_ok()
        };
        if let Some(folder) = listing.strings(&key.name)
            && !samples.iter().any(has_column)
        {
            text::check_folder_strings(&table.keys, index, &folder)?;
        }
    }
    Ok(())
}

/// Refuses to sort the one of `keys` at `index` as text, if it is of numbers or timestamps that a
/// conversion in `listing` kept as they were written. As text, words come after all digits, so the
/// column's bounds show whether it has any.
fn check_converted(
    listing: &Listing,
    keys: &[Key],
    index: usize,
    samples: &[Sample],
) -> Result<(), Error> {
    let name = &keys[index].name;
    let mut bounds = None;
    for earlier in &listing.results {
        let is_key = earlier.table.keys.iter().any(|it| it.name == *name);
        let Some(because) = parquet::text_because(&earlier.profile, name).filter(|_| !is_key)
        else {
            continue;
        };
        let bounds = bounds.get_or_insert_with(|| {
            Vec::from_iter(samples.iter().flat_map(|it| parquet::bounds(it, name)))
        });
        let cause = because.strip_prefix('`').and_then(|it| it.split_once('`'));
        let cause = cause.map(|(value, _)| value.as_bytes());
        let values = Vec::from_iter(cause.into_iter().chain(bounds.iter().map(Vec::as_slice)));
        text::check_lookalikes(keys, index, &earlier.name, &values)?;
        let key_type = meant_type(cause, &values);
        if key_type != KeyType::Text {
            return Err(Error::Input(format!(
                "{}: `{name}` is stored as text because of {because}, and text has another order \
                 than {key_type}s. Pass {} or {}",
                earlier.name,
                text::by_with(keys, index, key_type),
                text::by_with(keys, index, KeyType::Text)
            )));
        }
    }
    Ok(())
}

/// Whether a conversion in `listing` made text of the column `name` unasked, and its bounds are no
/// words. JSON's strings of digits were meant as text, so there only times count.
fn may_be_numbers(listing: &Listing, name: &str, samples: &[Sample]) -> bool {
    let mut conversions = listing
        .results
        .iter()
        .filter(|it| {
            it.table.keys.iter().all(|key| key.name != name)
                && parquet::is_inferred_text(&it.profile, name)
        })
        .peekable();
    if conversions.peek().is_none() {
        return false;
    }
    let bounds = Vec::from_iter(samples.iter().flat_map(|it| parquet::bounds(it, name)));
    !bounds.iter().any(|it| parquet::is_word(it))
        && (conversions.any(|it| it.table.format != Format::Jsonl)
            || bounds.iter().any(|it| it.contains(&b':')))
}

/// The type of key that these `values` would be as fields of CSV, unless they are codes of one
/// width. One may be the `cause` of their being strings.
fn meant_type(cause: Option<&[u8]>, values: &[&[u8]]) -> KeyType {
    let values = values.iter().copied();
    let values = Vec::from_iter(values.filter(|it| !lookalike::is_placeholder(it)));
    let Some(first) = values.first() else {
        return KeyType::Text;
    };
    let is_code = |it: &&[u8]| {
        it.len() == first.len() && (it.iter()).all(|byte| byte.is_ascii_digit() || *byte == b'+')
    };
    if cause.is_some_and(|it| is_code(&it) && !Types::OF_COLUMN.fitting(it).has(Type::Double))
        && values.iter().all(is_code)
    {
        return KeyType::Text;
    }
    (values.iter())
        .fold(Types::OF_KEY, |types, it| types.fitting(it))
        .key_type()
}

fn infer_text(request: &Request, listing: &Listing, samples: &[Sample]) -> Result<Inferred, Error> {
    let heads = samples
        .iter()
        .map(|sample| Head::new(sample, listing.folders.path(sample)))
        .collect::<Result<Vec<_>, _>>()?;
    let seems = |format| {
        heads
            .iter()
            .find(|head| head.apparent_format() == Some(format))
    };
    let format = match (request.format, seems(Format::Jsonl), seems(Format::Csv)) {
        (Some(format), ..) => format,
        _ if text::are_lines(request, listing) => Format::Lines,
        (None, Some(json), Some(other)) => return Err(mixed(json.name(), "JSON", other.name())),
        (None, Some(_), None) => Format::Jsonl,
        (None, None, Some(_)) => Format::Csv,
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
