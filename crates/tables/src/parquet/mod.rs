//! Parquet.
#![allow(unused_variables)]

use std::io::{BufRead, Write};
use std::ops::Range;
use std::sync::Arc;

use skysort_core::table::{Profile, Table};

use crate::{Error, File, Rows};

pub(crate) fn align(file: &Arc<dyn File>, offset: u64) -> Result<u64, Error> {
    unimplemented!()
}

pub(crate) struct Decoder;

impl Decoder {
    pub fn new(table: &Table, memory_bytes: u64) -> Self {
        unimplemented!()
    }
    pub fn decode(
        &mut self,
        file: &Arc<dyn File>,
        range: Range<u64>,
        body: &mut dyn BufRead,
        rows: &mut Rows<'_>,
    ) -> Result<(), Error> {
        unimplemented!()
    }
    pub fn take_profile(&mut self) -> Option<Profile> {
        unimplemented!()
    }
}

pub(crate) struct Encoder<W>(W);

impl<W: Write + Send> Encoder<W> {
    pub fn new(table: &Table, profile: &Profile, memory_bytes: u64, out: W) -> Result<Self, Error> {
        unimplemented!()
    }
    pub fn push(&mut self, payload: &[u8]) -> Result<(), Error> {
        unimplemented!()
    }
    pub fn finish(self) -> Result<W, Error> {
        unimplemented!()
    }
}

pub(crate) struct Converter;

impl Converter {
    pub fn new(table: &Table, profile: &Profile) -> Result<Self, Error> {
        unimplemented!()
    }
    pub fn convert(&mut self, payload: &[u8]) -> Result<Option<&[u8]>, Error> {
        unimplemented!()
    }
}

/// What the rows behind all the `profiles` show, which are in the order of the input. Merging in
/// stages gives the same answer. Without any, it is the profile of no rows.
pub fn merge_profiles(table: &Table, profiles: &[&Profile]) -> Result<Profile, Error> {
    unimplemented!()
}

/// The columns of the Parquet result of `table`, whose rows have this `profile`.
pub fn columns(
    table: &Table,
    profile: &Profile,
) -> Result<Vec<skysort_core::table::Column>, Error> {
    unimplemented!()
}
