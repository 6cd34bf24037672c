//! Keeping `--unique` from dropping a row for one that only a conversion has made equal to it.
//!
//! One job keeps `3.10` apart from `3.1`, `07` from `7` and `NA` from an empty field, by storing strings. Jobs that each
//! saw one spelling store the same value. So a result notes how its columns were spelt, and later results add those notes
//! up. A note can only stop a job.

use std::collections::{BTreeMap, BTreeSet};

use skysort_core::table::{Description, Format, Profile, Table};

use crate::parquet::folders::Typed;
use crate::parquet::spellings_of_text;
use crate::types::fractions::Fractions;
use crate::types::{Types, VERSION_PLACES, value};
use crate::{Error, Listing};

/// The ways in which the values of one column were written before they were stored. Manifests have these bits.
#[derive(Clone, Copy, Default, PartialEq)]
pub(crate) struct Spellings(u16);

impl Spellings {
    /// Some value may have had two spellings.
    const CLASH: u16 = 1;
    /// `7` and `07`.
    const DIGITS: [u16; 2] = [1 << 1, 1 << 2];
    /// One bit for each number of places to which the fractions cannot all have been padded.
    const PADDINGS: u16 = ((2 << VERSION_PLACES) - 1) << 3;
    const NULL: u16 = 1 << 8;
    const EMPTY_FOLDER: u16 = 1 << 9;
    /// This bit and the next three are the [words for null](value::NULL_WORDS).
    const WORD: u16 = 1 << 10;
    /// What a column without a note may have had: a plain null, `7` and `2.5`.
    const PLAIN: Self = Self(Self::NULL | Self::DIGITS[0] | Self::PADDINGS & Self::PADDINGS << 2);

    /// Those of a column with these `fractions`, and with the `nulls` that are written so.
    pub fn new<'a>(fractions: &Fractions, nulls: impl IntoIterator<Item = &'a str>) -> Self {
        let bit = |null: &str| value::null_word(null.as_bytes()).map(|it| Self::WORD << it);
        let bits = nulls.into_iter().map(|it| bit(it).unwrap_or(Self::NULL));
        Self(
            bits.fold(!(fractions.paddings() << 3) & Self::PADDINGS, |all, it| {
                all | it
            }),
        )
    }

    fn of_folders(values: &BTreeSet<String>, has_null: bool) -> Self {
        let (mut fractions, mut bits) = (Fractions::default(), 0);
        for text in values.iter().map(String::as_bytes) {
            Types::OF_COLUMN.fitting_among(text, &mut fractions);
            bits |= match text {
                [] => Self::EMPTY_FOLDER,
                [b'0'..=b'9'] => Self::DIGITS[0],
                [b'0', b'0'..=b'9'] => Self::DIGITS[1],
                _ => 0,
            };
        }
        // Only a type that a table has fixed takes both.
        let digits = Self::DIGITS[0] | Self::DIGITS[1];
        bits |= u16::from(bits & digits == digits) * Self::CLASH;
        let words = values
            .iter()
            .filter(|it| value::is_null_word(it.as_bytes()));
        let nulls = words.map(String::as_str).chain(has_null.then_some(""));
        Self(bits | Self::new(&fractions, nulls).0)
    }

    /// These and the `others`, which another job has seen.
    fn with(self, others: Self) -> Self {
        let (all, digits) = (self.0 | others.0, Self::DIGITS[0] | Self::DIGITS[1]);
        let clashes = |ways| all & ways == ways && self.0 & ways != 0 && others.0 & ways != 0;
        Self(all | (u16::from(clashes(digits) || clashes(Self::PADDINGS)) * Self::CLASH))
    }

    /// Whether each value was written as it is printed.
    pub fn is_plain(self) -> bool {
        self.0 & !Self::PLAIN.0 == 0
    }

    /// Whether two equal values may have been written differently, if they `are_nulls` or if they are not.
    pub fn may_differ(self, are_nulls: bool) -> bool {
        match are_nulls {
            true => (self.0 / Self::NULL).count_ones() > 1,
            false => self.0 & Self::CLASH != 0,
        }
    }
}

/// The spellings in all the rows of one job.
pub(crate) struct Notes<'a> {
    table: &'a Description,
    of_text: BTreeMap<String, Spellings>,
}

impl<'a> Notes<'a> {
    /// Those of `table`, whose rows have this `profile` if the result is Parquet.
    pub fn new(table: &'a Description, profile: &Profile) -> Result<Self, Error> {
        let of_text = spellings_of_text(profile)?;
        Ok(Self { table, of_text })
    }

    /// Whether the job's own folders have spelt one number of the column `name` in two ways.
    pub fn of_folders(&self, name: &str) -> Spellings {
        let noted = self.table.schema.spellings.get(&name.to_lowercase());
        Spellings(noted.map_or(0, |it| it & Spellings::CLASH))
    }

    pub fn of(&self, name: &str) -> Spellings {
        let (table, name) = (self.table, name.to_lowercase());
        let is_stored = table.format == Format::Parquet || table.has_parquet;
        let noted = table.schema.spellings.get(&name).copied().map(Spellings);
        // Nothing lists the integers of text, so any may be a single digit.
        let is_text = table.format != Format::Parquet && table.output != Format::Lines;
        let digit = u16::from(is_text && has_own_values(table, &name)) * Spellings::DIGITS[0];
        let of_json = table.format == Format::Jsonl && has_own_values(table, &name);
        (noted.or(is_stored.then_some(Spellings::PLAIN)))
            .unwrap_or_default()
            .with(self.of_text.get(&name).copied().unwrap_or_default())
            .with(Spellings(digit))
            .with(Spellings(u16::from(of_json) * Spellings::NULL))
    }
}

/// Whether the rows of `table` may have the column `name`, which is in lower case, and not only its folders.
fn has_own_values(table: &Description, name: &str) -> bool {
    (table.folders.iter()).all(|it| it.is_field || it.name.to_lowercase() != name)
}

/// Whether the result of `table` has the values of folders in a type, and not as they are written.
fn changes_folders(table: &Description) -> bool {
    matches!(table.output, Format::Jsonl | Format::Parquet)
}

/// Notes in `table` the spellings of the results and the folders in `listing`. Its profile will have those of its text.
pub(crate) fn note(table: &mut Table, listing: &Listing) -> Result<(), Error> {
    let results = listing.results.iter();
    let earlier = results.map(|it| Notes::new(&it.table, &it.profile));
    let earlier = earlier.collect::<Result<Vec<_>, _>>()?;
    let mut all = BTreeMap::new();
    for column in table.folders.iter().filter(|_| changes_folders(table)) {
        let is_number = column.is_literal || Typed::new(column)?.is_integer();
        let is_typed = table.output == Format::Parquet && !Typed::new(column)?.is_text();

        if let Some(folder) = listing.folders.get(&column.name)
            && (is_number || is_typed)
        {
            let own = Spellings::of_folders(&folder.values, folder.has_null);
            all.insert(column.name.to_lowercase(), own);
        }
    }
    let keys = table.keys.iter().map(|it| it.name.to_lowercase());
    let mut names = Vec::from_iter(keys.filter(|_| !earlier.is_empty()));
    for notes in &earlier {
        let unusual = notes.of_text.iter().filter(|it| !it.1.is_plain());
        names.extend(
            unusual
                .map(|it| it.0)
                .chain(notes.table.schema.spellings.keys())
                .cloned(),
        );
    }
    // The rows of a result of text have the values that its folders gave them, as they were spelt.
    for notes in earlier
        .iter()
        .filter(|it| changes_folders(table) && !changes_folders(it.table))
    {
        for name in notes.table.folders.iter().map(|it| it.name.to_lowercase()) {
            let own = all.entry(name).or_insert_with(Spellings::default);
            *own = own.with(Spellings(Spellings::DIGITS[0]));
        }
    }
    for name in names {
        all.entry(name).or_default();
    }
    let has_new_parquet = match table.format {
        Format::Parquet => listing.has_new_files,
        _ => listing.has_new_parquet,
    };
    for (name, own) in all {
        // Files that have the column of their folders mostly repeat those.
        let of_new = match listing.folders.has(&name) {
            true => Spellings(Spellings::NULL),
            false => Spellings::PLAIN,
        };
        let of_new = (has_new_parquet && has_own_values(table, &name)).then_some(of_new);
        let others = earlier.iter().map(|it| it.of(&name)).chain(of_new);
        let sum = others.fold(own, Spellings::with);
        table.schema.spellings.insert(name, sum.0);
    }
    Ok(())
}
