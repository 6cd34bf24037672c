//! Bad input gets an error with the file, the place and what to do, and nothing is committed.

use std::sync::Arc;

use arrow_array::{ArrayRef, Int64Array, StringArray};
use skysort_core::table::{Compression, Format};

use super::files::{self, compress};
use super::rows::Shape;
use crate::world::World;

/// So many rows that the last is beyond what the driver samples, and in another split than the
/// first.
const ROWS: usize = 80_000;

/// Sorts the `files`, and checks that this fails with all the `words`.
#[track_caller]
fn assert_refused(files: &[(&str, &[u8])], options: &str, words: &[&str]) {
    let world = World::local();
    for (name, bytes) in files {
        world.put(&format!("in/{name}"), bytes);
    }
    let line = format!("sort in out --json --workers 3 --memory 64MiB {options}");
    let ran = world.run(&line).fails(1, words);
    assert_eq!(ran.json()["error"]["kind"], "input", "{}", ran.err);
    assert_eq!(world.names("_manifest"), [""; 0]);
    assert_eq!(world.names("part-"), [""; 0]);
}

/// Sound rows, and then the `last` line. Returns the text and the number of that line.
fn ending_with(format: Format, last: &str) -> (Vec<u8>, String) {
    let text = files::text(format, &Shape::plain(ROWS).draw(), "\n");
    let line = format!("line {}", text.lines().count() + 1);
    ((text + last).into_bytes(), line)
}

#[test]
fn a_malformed_last_row() {
    for (format, last, cause) in [
        (Format::Csv, "1,2,3\n", "3 fields"),
        (Format::Csv, "1,2,a,,\"never closed\n", "quote"),
        (Format::Tsv, "1\t2\ta\t\tb\tc\n", "6 fields"),
        (Format::Jsonl, "{\"amount\":1,}\n", "JSON"),
        (Format::Jsonl, "{\"amount\":1", "JSON"),
    ] {
        let (text, line) = ending_with(format, last);
        for compression in [Compression::None, Compression::Gzip] {
            let file = compress(compression, &text);
            assert_refused(&[("bad", &file)], "--by amount", &["in/bad", &line, cause]);
        }
    }
}

/// A split that starts among the letters finds the record's end after one that starts among the
/// digits does, so the ends of the split between them cross.
#[test]
fn a_malformed_record_whose_neighbours_disagree_on_its_end() {
    let [letters, digits] = ["b", "1"].map(|filler| filler.repeat(1_000_000));
    let last = format!(r#"{{"{letters}":["{digits}}} {{"]}}{{": {{}}}} "#);
    let (text, line) = ending_with(Format::Jsonl, &last);
    let options = "--by amount --workers 16 --worker-link 64KiB";
    assert_refused(&[("bad", &text)], options, &["in/bad", &line, "JSON"]);
}

#[test]
fn a_value_that_does_not_fit_its_key() {
    let (text, line) = ending_with(Format::Csv, "1,n/a,a,03/04/2026,b\n");
    let files = [("a.csv", &text[..])];
    assert_refused(
        &files,
        "--by amount",
        &["a.csv", &line, "n/a", "--by amount:text"],
    );
    assert_refused(&files, "--by amount:number", &["a.csv", &line, "n/a"]);
    assert_refused(
        &files,
        "--by name,seen:desc",
        &["a.csv", &line, "03/04/2026", "--by"],
    );
}

#[test]
fn an_ambiguous_form_is_not_guessed() {
    let files = [("a.csv", &b"day,total\n03/04/2026,\"1,234\"\n,9\n"[..])];
    assert_refused(&files, "--by day", &["03/04/2026", "--by day:text"]);
    assert_refused(&files, "--by total", &["1,234", "--by total:text"]);
}

#[test]
fn a_missing_column() {
    let rows = Shape::plain(10).draw();
    for format in files::FORMATS {
        let file = files::file(format, Compression::None, &rows, 0);
        assert_refused(
            &[("a", &file)],
            "--by amuont",
            &["in/a", "amuont", "amount"],
        );
    }
}

#[test]
fn a_file_that_is_cut_short_or_damaged() {
    let rows = Shape::plain(ROWS).draw();
    for (format, compression, cause) in [
        (Format::Jsonl, Compression::Gzip, "gzip"),
        (Format::Csv, Compression::Zstd, "zstd"),
        (Format::Parquet, Compression::None, "Parquet"),
    ] {
        let sound = files::file(format, compression, &rows, 0);
        let files = [("a", &sound[..]), ("cut", &sound[..sound.len() - 3])];
        assert_refused(&files, "--by amount", &["in/cut", cause]);
    }
    let mut gzip = files::file(Format::Csv, Compression::Gzip, &rows, 0);
    *gzip.iter_mut().nth_back(5).unwrap() ^= 1;
    assert_refused(
        &[("flipped", &gzip)],
        "--by amount",
        &["in/flipped", "gzip"],
    );
}

/// The odd file lies among so many that the driver does not sample it.
#[test]
fn files_that_disagree() {
    let column = |values: ArrayRef| files::parquet(vec![("id", values)], 10);
    let numbers = column(Arc::new(Int64Array::from(vec![1])));
    let words = column(Arc::new(StringArray::from(vec!["one"])));
    let csv = b"id,name\n1,a\n";
    let cases: [(&[u8], &[u8], &[&str]); 5] = [
        (csv, b"no,title\n1,a\n", &["id,name", "no,title"]),
        (csv, b"{\"id\":1}\n", &["id,name", "{\"id\":1}"]),
        (csv, &numbers, &["Parquet"]),
        (&numbers, csv, &["Parquet"]),
        (&numbers, &words, &["id"]),
    ];
    let names: Vec<_> = (100..200).map(|number| number.to_string()).collect();
    for (usual, odd, words) in cases {
        let mut files: Vec<_> = names.iter().map(|name| (name.as_str(), usual)).collect();
        files[41].1 = odd;
        assert_refused(&files, "--by id", &[words, &["in/141"]].concat());
    }
}

#[test]
fn an_endless_line_in_a_small_compressed_file() {
    let megabyte = compress(Compression::Zstd, &[b'a'; 1 << 20]);
    for start in ["id,note\n1,a\n2,", "{\"id\":1}\n{\"id\":2,\"note\":\""] {
        let start = compress(Compression::Zstd, start.as_bytes());
        let file = [start, megabyte.repeat(10_000)].concat();
        assert_refused(&[("bomb", &file)], "--by id", &["in/bomb", "line", "2 MiB"]);
    }
}

#[test]
fn a_table_without_keys_is_told_of_the_flag() {
    let rows = Shape::plain(1000).draw();
    for format in files::FORMATS {
        let file = files::file(format, Compression::None, &rows, 0);
        assert_refused(&[("a", &file)], "", &["--by"]);
    }
}

#[test]
fn a_compressed_file_that_outlasts_a_worker() {
    let world = World::cloud("--link 64KiB --timeout 2s");
    let text = files::text(Format::Csv, &Shape::plain(ROWS).draw(), "\n");
    world.put("in/all.gz", &compress(Compression::Gzip, text.as_bytes()));
    let ran = world.run("sort @in/ @out/ --by amount --json");
    let ran = ran.fails(1, &["in/all.gz", "time limit", "smaller files"]);
    assert_eq!(ran.json()["error"]["resumable"], true);
}
