//! Prints what each command makes of harmed histories: `aftermath COUNT`. Two commits that treat a job
//! alike print the same lines, wherever `found` is the same.

use std::error::Error;

use rayon::prelude::*;
use skysort_sim::history::aftermaths;

fn main() -> Result<(), Box<dyn Error>> {
    let count: u64 = std::env::args().nth(1).ok_or("give a count")?.parse()?;
    let all: Vec<_> = (0..count).into_par_iter().map(aftermaths).collect();
    for (seed, aftermaths) in all.iter().enumerate() {
        aftermaths.iter().for_each(|it| println!("{seed} {it:?}"));
    }
    Ok(())
}
