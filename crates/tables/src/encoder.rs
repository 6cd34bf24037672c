//! Turning rows into a file of the result, whatever its format.

use std::io::Write;
use std::ops::Range;

use bytes::Bytes;
use skysort_core::table::{FileProfile, Format, Profile, Table};

use crate::{Error, parquet, text};

/// Gives payloads the form that they have in the result. That form is what an [`Encoder`] takes,
/// what decoding and converting the result gives back, and what the manifest's checksums are of.
pub struct Converter(Option<parquet::Converter>);

impl Converter {
    /// For the rows of `table`, which have this `profile` if the result is Parquet.
    pub fn new(table: &Table, profile: Option<&Profile>) -> Result<Self, Error> {
        // The profile has columns that such files lack, and their rows are decoded as they were written.
        let profile = profile.filter(|_| !(table.is_result && table.trims_files()));
        let converter = profile.map(|profile| parquet::Converter::new(table, profile));
        converter.transpose().map(Self)
    }

    /// Fails if the notes of one of the input's `files` give its values another meaning than they have in a
    /// result with this `profile`. No payload shows that: 5 s and 5 ms are both a 5.
    pub fn check_notes(
        table: &Table,
        profile: &Profile,
        files: &[FileProfile],
    ) -> Result<(), Error> {
        parquet::Converter::check_notes(table, profile, files)
    }

    /// The result's form of `payload`, or nothing if it has that form already.
    #[inline]
    pub fn convert(&mut self, payload: &[u8]) -> Result<Option<&[u8]>, Error> {
        match &mut self.0 {
            Some(converter) => converter.convert(payload),
            None => Ok(None),
        }
    }

    /// The same for a row that was sorted by `key`. It fails unless that is the key of what is stored.
    #[inline]
    pub fn convert_sorted(&mut self, key: &[u8], payload: &[u8]) -> Result<Option<&[u8]>, Error> {
        match &mut self.0 {
            Some(converter) => converter.convert_sorted(Some(key), payload),
            None => Ok(None),
        }
    }
}

/// Writes one file of a result. Its bytes depend only on its rows and the arguments of `new`.
pub struct Encoder<W: Write + Send>(Kind<W>);

enum Kind<W: Write + Send> {
    Text(text::Encoder<W>),
    Parquet(Box<parquet::Encoder<W>>),
}

impl<W: Write + Send> Encoder<W> {
    /// An encoder that holds at most `memory_bytes`, besides what it has given to `out`.
    pub fn new(
        table: &Table,
        profile: Option<&Profile>,
        memory_bytes: u64,
        out: W,
    ) -> Result<Self, Error> {
        Ok(Self(match table.output {
            Format::Parquet => {
                let profile = profile.cloned().unwrap_or_default();
                let encoder = parquet::Encoder::new(table, &profile, memory_bytes, out)?;
                Kind::Parquet(Box::new(encoder))
            }
            _ => Kind::Text(text::Encoder::new(table, out)?),
        }))
    }

    /// About how much it will hold about its columns and pages, once the file has `rows`, or now if
    /// it has more. With thousands of columns that can pass the memory that it was given.
    pub fn overhead_bytes(&self, rows: u64) -> u64 {
        match &self.0 {
            Kind::Text(_) => 0,
            Kind::Parquet(encoder) => encoder.overhead_bytes(rows),
        }
    }

    /// Adds the row with this [converted](Converter) `payload`.
    #[inline]
    pub fn push(&mut self, payload: &[u8]) -> Result<(), Error> {
        match &mut self.0 {
            Kind::Text(encoder) => encoder.push(payload),
            Kind::Parquet(encoder) => encoder.push(payload),
        }
    }

    /// Ends the file, which is a valid one even if it has no rows.
    pub fn finish(self) -> Result<W, Error> {
        Ok(self.finish_piece()?.0)
    }

    /// Makes the file a [piece](skysort_core::pieces) of a larger one. It must have no rows yet.
    pub fn make_piece(&mut self) {
        if let Kind::Text(encoder) = &mut self.0 {
            encoder.make_piece();
        }
    }

    /// Ends a piece, and gives where its body lies. That may reach past its end.
    pub fn finish_piece(self) -> Result<(W, Range<u64>), Error> {
        match self.0 {
            Kind::Text(encoder) => encoder.finish(),
            Kind::Parquet(encoder) => encoder.finish(),
        }
    }
}

/// What must stand before later pieces of a joined file of text, for them to be a file of `table`.
pub fn head_of_pieces(table: &Table) -> Result<Vec<u8>, Error> {
    Ok(text::head(table)?)
}

/// The indexes and the footer of the Parquet file that is joined from the pieces with these `tails`.
pub fn joined_footer(tails: Vec<Tail>) -> Result<Vec<u8>, Error> {
    parquet::footer_of(&tails)
}

/// What follows the last row group of a Parquet file.
pub struct Tail {
    /// The indexes and the footer.
    pub bytes: Bytes,
    /// The size of the whole file.
    pub file_bytes: u64,
}
