//! Completing a request from a little of a few files.

use bytes::Bytes;
use skysort_core::table::{Format, Request, Table};

use crate::text::{self, Head};
use crate::{Error, Folders, parquet};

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
    infer_in(request, &Folders::default(), samples)
}

/// As [`infer`], for an input whose `folders` give columns.
pub fn infer_in(
    request: &Request,
    folders: &Folders,
    samples: &[Sample],
) -> Result<Inferred, Error> {
    let parquet = samples.iter().find(|sample| sample.is_parquet());
    let other = samples.iter().find(|sample| !sample.is_parquet());
    let mut inferred = match (request.format, parquet, other) {
        (Some(Format::Parquet), ..) | (None, Some(_), None) => {
            parquet::infer(request, folders, samples)
        }
        (None, Some(parquet), Some(other)) => Err(mixed(&parquet.name, "Parquet", &other.name)),
        _ => infer_text(request, folders, samples),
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
    if *format == Format::Parquet && !request.types.iter().all(|given| folders.has(&given.name)) {
        let what =
            "--type is for text and the values of folders, and the input is Parquet. Leave it out";
        return Err(Error::Input(what.to_owned()));
    }
    inferred.table.no_folder_columns = request.no_folder_columns;
    Ok(inferred)
}

fn infer_text(request: &Request, folders: &Folders, samples: &[Sample]) -> Result<Inferred, Error> {
    let heads = samples
        .iter()
        .map(|sample| Head::new(sample, folders.path(sample)))
        .collect::<Result<Vec<_>, _>>()?;
    let seems = |format| {
        heads
            .iter()
            .find(|head| head.apparent_format() == Some(format))
    };
    let format = match (request.format, seems(Format::Jsonl), seems(Format::Csv)) {
        (Some(format), ..) => format,
        (None, Some(json), Some(other)) => return Err(mixed(json.name(), "JSON", other.name())),
        (None, Some(_), None) => Format::Jsonl,
        (None, None, Some(_)) => Format::Csv,
        (None, None, None) => heads
            .iter()
            .find_map(Head::named_format)
            .unwrap_or(Format::Csv),
    };
    text::infer(request, folders, format, &heads)
}

/// The error for an input in which the file `one` is in `format`, and the `other` is not.
fn mixed(one: &str, format: &str, other: &str) -> Error {
    Error::Input(format!(
        "the input mixes formats: {one} is {format}, and {other} is not. Leave the files of one \
         format out"
    ))
}
