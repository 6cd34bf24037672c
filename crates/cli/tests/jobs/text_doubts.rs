//! Text that fits two readings is refused, with the option that settles it. Clear text is sorted.

use crate::world::World;

/// A world that has these `files`, each a path and its text.
pub fn world_with(files: &[(&str, &str)]) -> World {
    let world = World::local();
    for (path, text) in files {
        world.put(path, text.as_bytes());
    }
    world
}

pub fn cat(world: &World, output: &str) -> String {
    String::from_utf8(world.run(&format!("cat {output}")).ok().out).unwrap()
}

/// The result of sorting a file that has this `name` and `text`.
#[track_caller]
pub fn sorted(name: &str, text: &str, options: &str) -> String {
    let world = world_with(&[(&format!("in/{name}"), text)]);
    world.run(&format!("sort in out {options}")).ok();
    world.run("verify out --input in").ok();
    cat(&world, "out")
}

#[track_caller]
pub fn assert_refused(name: &str, text: &str, options: &str, words: &[&str]) {
    let world = world_with(&[(&format!("in/{name}"), text)]);
    world.run(&format!("sort in out {options}")).fails(1, words);
}

/// Ten files, of which the plan does not sample the one that has these `bytes`.
pub fn unsampled(name: &str, bytes: &[u8], others: &str) -> World {
    let world = World::local();
    for number in [0, 2, 3, 4, 5, 6, 7, 8, 9] {
        world.put(&format!("in/{number}/a"), others.as_bytes());
    }
    world.put(&format!("in/1/{name}"), bytes);
    world
}

pub const QUOTE_OPTIONS: [&str; 2] = ["--quote standard", "--quote none"];

#[test]
fn one_doubled_quote_does_not_settle_the_quoting_of_tsv() {
    let searches = "k\tq\n1\t\"red shoes\"\n2\tred shoes\n3\t\"\"\n";
    assert_refused("a", searches, "--by q --unique", &QUOTE_OPTIONS);
    let later = b"k\tq\n9\t\"half\n8\tbetween\n7\ttv 27\"\n";
    let world = unsampled("a", later, "k\tq\n3\t\"\"\n");
    world.run("sort in out --by k").fails(1, &QUOTE_OPTIONS);
}

#[test]
fn tsv_is_clear_if_its_writer_quotes_what_needs_it_or_all_text() {
    let later = b"k\tq\n2\t\"a\nb\"\n1\t\"a\tb\"\n4\t\"#\"\n";
    let world = unsampled("a", later, "k\tq\n3\t\"\"\n");
    world.run("sort in out --by q:text").ok();
    assert_eq!(
        sorted("a.tsv", "1\t\n2\t\"\"\n3\t\"a\"\n", "--by 2"),
        "2\t\"\"\n3\t\"a\"\n1\t\n"
    );
    assert_eq!(
        sorted("a.tsv", "1\t\"b\"\n2\t\"\"\n3\t\"a\"\n", "--by 2"),
        "2\t\"\"\n3\t\"a\"\n1\t\"b\"\n"
    );
}

#[test]
fn rows_that_all_have_a_quoted_line_break_are_not_torn() {
    let text = "b\t\"High St\nLeeds\"\tL2\na\t\"Low St\nYork\"\tY1\n";
    assert_refused("a.tsv", text, "--by 1", &QUOTE_OPTIONS);
    assert!(sorted("a.tsv", text, "--by 1 --quote standard").starts_with("a\t\"Low St\nYork\""));
}

#[test]
fn a_blank_line_is_a_null_in_a_file_of_one_column() {
    assert_eq!(sorted("a.csv", "k\n2\n\n1\n\n", "--by k"), "k\n1\n2\n\n\n");
    assert_eq!(sorted("a.csv", "\r\n2\r\n1\r\n", "--by 1"), "1\n2\n\n");
    assert_eq!(sorted("a.csv", "k\nb\n \n", "--by k"), "k\n \nb\n");
    assert_eq!(sorted("a.csv", "k\n\n\n1\n", "--by k --unique"), "k\n1\n\n");
    assert_eq!(
        sorted("a.csv", "k\n\n1\n", "--by k --to parquet"),
        "{\"k\":1}\n{\"k\":null}\n"
    );
}

#[test]
fn the_line_break_that_a_backslash_escapes_is_not_dropped() {
    let words = ["line 2", "backslash"];
    assert_refused("a", "2\tsee you\\\n\n1\thello\n", "--by 1", &words);
    assert_eq!(
        sorted("a", "2\tc:\\\n1\td:\\\\\n\n", "--by 1"),
        "1\td:\\\\\n2\tc:\\\n"
    );
}

#[test]
fn a_byte_inside_a_struct_is_not_taken_for_the_separator() {
    for text in ["10\ta\x02b\n9\tc\x02d\n", "10,a\x02b\n9,c\x02d\n"] {
        assert_refused("a", text, "--by 1", &["\\x02", "--separator"]);
    }
    assert_eq!(
        sorted("a", "a\x02b\x0110\nc\x02a\x019\n", "--by 2"),
        "c\x02a\x019\na\x02b\x0110\n"
    );
}

#[test]
fn any_control_character_can_be_the_separator() {
    for c in ['\x07', '\x08', '\x10', '\x14', '\x7f'] {
        let text = format!("10{c}a\n9{c}b\n");
        assert_eq!(sorted("a", &text, "--by 1"), format!("9{c}b\n10{c}a\n"));
    }
}

#[test]
fn a_header_is_not_sorted_as_a_row() {
    for text in [
        "product,1,2,3\npen,5,1,9\nink,2,30,4\n",
        ",0,1\n0,5,8\n1,2,30\n",
        "0,1\n5,8\n2,30\n",
    ] {
        assert_refused("a.csv", text, "--by 1", &["--header", "--no-header"]);
    }
    assert_refused("a", "name,age\nbo,3\nann,4\n", "--by 1", &["--no-header"]);
    let world = world_with(&[("in/a", "name,town\nbo,x\n"), ("in/b", "name,town\ncy,y\n")]);
    world.run("sort in out --by 1").fails(1, &["--no-header"]);

    let text = "p,1,2\nq,9,0\na,5,1\n";
    assert_eq!(
        sorted("a", text, "--by 1 --header"),
        "p,1,2\na,5,1\nq,9,0\n"
    );
    assert_eq!(
        sorted("a", text, "--by 1 --no-header"),
        "a,5,1\np,1,2\nq,9,0\n"
    );
    assert_eq!(
        sorted("a", "x,b\n2,a\n", "--by 1 --no-header"),
        "2,a\nx,b\n"
    );
    assert_eq!(sorted("a", "1,2,3\n0,5,6\n", "--by 1"), "0,5,6\n1,2,3\n");
}

#[test]
fn a_row_is_not_taken_for_the_header_if_only_folders_are_keys() {
    assert_eq!(
        sorted("d=2/a.tsv", "k\tv\n1\t1,2,3\n3\t4,5,6\n", "--by d"),
        "k\tv\td\n1\t1,2,3\t2\n3\t4,5,6\t2\n"
    );
    let rows = "1,a\n2,b\n";
    assert_refused("d=2/a", rows, "--by d", &["--header", "--no-header"]);
    assert_eq!(
        sorted("d=2/a", rows, "--by d --no-header"),
        "1,a,2\n2,b,2\n"
    );
}

#[test]
fn the_word_line_is_not_taken_for_a_header() {
    for text in ["line\nzebra\napple\n", "hello, world\nline\nzebra\n"] {
        assert_refused("a", text, "--by line", &["--format lines", "--format csv"]);
    }
    assert_eq!(sorted("a.csv", "line\nz\na\n", "--by line"), "line\na\nz\n");
    assert_eq!(sorted("a", "line,n\n2,a\n", "--by line"), "line,n\n2,a\n");
}

#[test]
fn a_byte_order_mark_of_a_joined_file_does_not_join_a_key() {
    let text = "\u{feff}b,1\n\u{feff}a,2\n";
    for options in ["--by 1", "--format lines", "--by 2 --to parquet"] {
        assert_refused("a", text, options, &["line 2", "byte order mark"]);
    }
}

#[test]
fn words_for_a_null_say_nothing_of_the_rows_that_were_not_sampled() {
    let world = unsampled("a", b"k,v\n10,a\n9,b\n", "k,v\n\\N,a\n");
    world.run("sort in out --by k").ok();
    let sorted_rows = world.get(&format!("out/{}", world.manifest("out").files[0].path));
    assert!(sorted_rows.starts_with(b"k,v\n9,b\n10,a\n\\N,a\n"));
    let world = unsampled("a", b"k,v\n10,a\n9,b\n", "k,v\nn/a,a\n");
    world.run("sort in out --by k").fails(1, &["--by k:text"]);
    let all = "k,v\nnone,a\n-,b\n";
    assert_eq!(sorted("a", all, "--by k"), "k,v\n-,b\nnone,a\n");
}

#[test]
fn a_key_of_mostly_formatted_numbers_or_dates_is_refused() {
    for values in [
        &[" $-   ", " $9.99 ", " $100.00 "][..],
        &["$.50", "$10.75"],
        &["1,5E+10", "2,5E+9"],
        &["9,99 zł", "12,50 zł"],
        &["USD 9", "USD 10"],
        &["12-01-25", "03-04-26"],
        &["Dec-25", "Mar-26"],
        &["12/2025", "1/2026"],
        &["0", "12/01/2025", "03/04/2026"],
        &["45:10:00", "100:00:00"],
        &["free", "$9", "$10"],
    ] {
        let rows: String = values.iter().map(|it| format!("1;{it}\n")).collect();
        assert_refused("a", &format!("k;v\n{rows}"), "--by v", &["--by v:text"]);
    }
}

#[test]
fn all_of_a_folders_values_decide_its_type() {
    let with = |values: &[&str], file: &[u8]| {
        let world = World::local();
        for (day, value) in values.iter().enumerate() {
            world.put(&format!("in/d={day}/p={value}/a"), file);
        }
        world
    };
    let csv = b"k,v\n1,a\n";
    let world = with(&["none", "none", "none", "10", "none"], csv);
    world.run("sort in out --by p").fails(1, &["--by p:text"]);
    let world = with(&["1", "2", "3", "2a", "4"], csv);
    let said = world.run("sort in out --by p").ok().err;
    assert!(said.contains("by p:text"), "{said}");
    let world = with(&["1", "2", "30", "2a", "4"], csv);
    world.run("sort in out --by p").fails(1, &["--by p:text"]);

    let world = world_with(&[("in", "k,v\n1,a\n")]);
    world.run("sort in out --by k --to parquet").ok();
    let parquet = world.get(&format!("out/{}", world.manifest("out").files[0].path));
    for file in [&parquet[..], b"{}"] {
        let sort = |values| with(values, file).run("sort in out --by p");
        sort(&["08", "10", "9"]).fails(1, &["--by p:number", "--by p:text"]);
        sort(&["10", "9", "none"]).fails(1, &["--by p:text"]);
        sort(&["03-04-2026", "12-01-2025"]).fails(1, &["--by p:text"]);
        sort(&["08", "09", "10"]).ok();
    }
}

#[test]
fn bytes_that_are_not_text_are_not_sorted_as_lines() {
    let noise: Vec<u8> = (0..2000u32).map(|n| (n * 37 + 5) as u8).collect();
    for (name, bytes, cause) in [
        (
            "a",
            &b"\x78\x9c\x4b\xe2\x4a\xe4\x02\0\x02\x21\0\xd8"[..],
            "zlib",
        ),
        ("a", b"ORC\x0a\x0b\x0a\x03\0\0\0", "ORC"),
        ("a.snappy", b"\0\0\0\x04\0\0\0\x06\x04\x0cb\na\n", "Snappy"),
        ("a.br", b"\x8b\x01\x80b\na\n\x03", "Brotli"),
        ("a", &noise, "not text"),
        ("a", b"b\ra\r", "CR alone"),
    ] {
        let sort = "sort in out --format lines";
        unsampled(name, bytes, "x\n").run(sort).fails(1, &[cause]);
        let world = World::local();
        world.put(&format!("in/{name}"), bytes);
        world.run(sort).fails(1, &[cause]);
    }
    assert_eq!(sorted("a.br", "x^2\nORC\n", "--format lines"), "ORC\nx^2\n");
}

#[test]
fn latin_1_with_a_control_byte_is_text_however_it_starts() {
    let rows = b"caf\xe9\x01Z\xfcrich\n".repeat(50);
    for (name, start) in [("a", "x^2\n"), ("a", "ORCID\n"), ("uol.com.br", "x\n")] {
        let world = World::local();
        world.put(&format!("in/{name}"), &[start.as_bytes(), &rows].concat());
        world.run("sort in out --format lines").ok();
        assert_eq!(world.manifest("out").records, 51);
    }
}

#[test]
fn the_name_csv_does_not_settle_the_quoting_between_tabs() {
    let text = "k\tq\n2\t\"big\n1\tx\n3\ttv 27\"\n";
    assert_refused("a.csv", text, "--by k", &QUOTE_OPTIONS);
    let text = "k\tq\n1\t\"red\"\n2\tred\n";
    assert_refused("a.csv", text, "--by q --unique", &QUOTE_OPTIONS);
    let all = "\"b\"\t1\n\"a\"\t2\n";
    assert_eq!(sorted("a.csv", all, "--by 1"), "\"a\"\t2\n\"b\"\t1\n");
}

#[test]
fn a_quote_after_a_backslash_casts_doubt_on_tsv() {
    let text = "k\tq\n1\t\"27\\\" screen\"\n";
    assert_refused("a.tsv", text, "--by q", &["--quote backslash"]);
    let world = unsampled("a", text.as_bytes(), "k\tq\n2\tx\n");
    let sort = world.run("sort in out --by q");
    sort.fails(1, &["--quote backslash"]);
}

#[test]
fn an_empty_folder_value_does_not_turn_quoting_on() {
    let text = "k\tq\n1\t\"red\"\n";
    assert_refused("c=/a.tsv", text, "--by q", &QUOTE_OPTIONS);
}

#[test]
fn a_quoted_name_in_the_header_shows_the_quoting_of_tsv() {
    assert_eq!(
        sorted(
            "a.tsv",
            "k\t\"in \"\"x\"\"\"\n1\t2\n",
            "--by k --to parquet"
        ),
        "{\"k\":1,\"in \\\"x\\\"\":2}\n"
    );
}

#[test]
fn one_faulty_line_does_not_rule_out_a_separator() {
    for text in [
        "Export\n100\tx\n9\tx\n10\tx\n",
        "100;1,5\n9;9,5\n10;1,5\n11;x;1,5\n",
    ] {
        assert_refused("a", text, "--by 1", &["could be the separator"]);
    }
    let tags = "2,a|b\n1,c\n3,d|e|f\n";
    assert_eq!(sorted("a", tags, "--by 1"), "1,c\n2,a|b\n3,d|e|f\n");
}

#[test]
fn a_json_key_is_checked_though_the_first_file_is_blank_and_records_are_long() {
    let long = format!("{{\"id\":1,\"text\":\"{}\"}}\n", "x".repeat(600_000));
    let world = world_with(&[("in/0", "\n"), ("in/1", &long), ("in/2", &long)]);
    let sort = world.run("sort in out --by nope");
    sort.fails(1, &["no column is named `nope`"]);
}

#[test]
fn an_input_without_bytes_is_no_parquet() {
    assert_refused("a", "", "--by k --format parquet", &["empty"]);
}

#[test]
fn a_json_key_that_a_folder_gives_in_another_case_is_refused() {
    let text = "{\"ID\":5}\n{\"id\":null,\"ID\":6}\n";
    assert_refused("id=1/a", text, "--by id", &["`id` and `ID`"]);
}

#[test]
fn amounts_in_json_strings_are_refused_as_in_csv() {
    let text = r#"{"p":"$9.99"} {"p":"$10.00"}"#;
    assert_refused("a", text, "--by p", &["--by p:text"]);
}

#[test]
fn a_folders_fractions_and_booleans_keep_their_types_beside_json() {
    let row = "{\"k\":1}";
    let world = world_with(&[("in/r=9.5/b=true/a", row), ("in/r=10.5/b=true/a", row)]);
    let rows = "{\"k\":1,\"r\":9.5,\"b\":true}\n{\"k\":1,\"r\":10.5,\"b\":true}\n";
    world.run("sort in one --by r --to parquet").ok();
    assert_eq!(cat(&world, "one"), rows);
    let own = "{\"r\":2.5,\"b\":false}\n";
    world.put("in/own", own.as_bytes());
    world.run("sort in two --by r").ok();
    assert_eq!(cat(&world, "two"), [own, rows].concat());
}

#[test]
fn unique_drops_no_folder_for_another() {
    let csv = "k,v\n1,a\n";
    let null = "in/c=__HIVE_DEFAULT_PARTITION__/a";
    let world = world_with(&[("in/c=/a", csv), (null, csv), ("one", csv)]);
    world.run("sort in out --by c:text --unique").ok();
    assert_eq!(world.manifest("out").records, 2);
    let guessed = world.run("sort in guessed --by c --unique");
    guessed.ok();
    assert_eq!(world.manifest("guessed").records, 2);

    world.run("sort one made --by k --to parquet").ok();
    let parquet = world.get(&format!("made/{}", world.manifest("made").files[0].path));
    for (name, values, by) in [
        ("n", ["1e-3", "0.001"], "c:text"),
        ("b", ["true", "True"], "c"),
    ] {
        for value in values {
            world.put(&format!("{name}/c={value}/a"), &parquet);
        }
        let sort = format!("sort {name} {name}.out --by {by} --unique");
        world.run(&sort).ok();
        assert_eq!(world.manifest(&format!("{name}.out")).records, 2);
    }
}

#[test]
fn a_header_in_a_later_file_is_not_sorted_as_a_row() {
    let (rows, headed) = ("bo,1\nann,2\n", "name,age\ncy,3\n");
    for world in [
        world_with(&[("in/a", rows), ("in/b", headed)]),
        world_with(&[("in/d=1/a", rows), ("in/d=2/b", "name,age\n")]),
        unsampled("b", headed.as_bytes(), rows),
    ] {
        let words = ["b, line 1", "looks like a header", "--no-header"];
        world.run("sort in out --by 1").fails(1, &words);
        world.run("sort in told --by 1 --no-header").ok();
        world.run("verify told --input in").ok();
    }
    for first in ["cy,N/A,5\n", "cy,many,5\n", "cy,,\n"] {
        let world = unsampled("b", first.as_bytes(), "bo,7,4\nann,2,3\n");
        world.run("sort in out --by 1").ok();
    }
}

#[test]
fn a_later_header_may_name_columns_by_years_or_months() {
    for header in ["id,name,2025,2026\n", "id,1,2,3\n"] {
        let world = unsampled("b", header.as_bytes(), "1,ann,7,4\n2,bo,2,3\n");
        let sort = world.run("sort in out --by 2");
        sort.fails(1, &["b, line 1", "looks like a header"]);
    }
}

#[test]
fn a_blank_line_does_not_hide_rows_that_quotes_would_join() {
    for ending in ["\n", "\r\n"] {
        let text = "k\tv\n1\t\"\"\n9\t\"half\n\n3\tx\n4\t27\"\n".replace('\n', ending);
        assert_refused("a.tsv", &text, "--by k", &QUOTE_OPTIONS);
    }
}

#[test]
fn a_backslash_escapes_no_line_break_if_fields_are_said_to_be_quoted() {
    let text = "k,folder\n2,C:\\\n\n1,D:\\\n\n";
    assert_refused("a.csv", text, "--by k", &["--quote standard"]);
    assert_eq!(
        sorted("a.csv", text, "--by k --quote standard"),
        "k,folder\n1,D:\\\n2,C:\\\n"
    );
}

#[test]
fn a_guess_of_quoting_drops_and_joins_no_rows() {
    for value in ["Smith, J", "#1 fan"] {
        let text = format!("k\tq\n1\t\"\"\n2\t\"{value}\"\n3\t{value}\n");
        assert_refused("a.tsv", &text, "--by q --unique", &QUOTE_OPTIONS);
    }
    let one_column = "q\n\"\"\n\"half\nb\ntv 27\"\n";
    assert_refused("a.tsv", one_column, "--by q", &QUOTE_OPTIONS);
    let later = b"3\t\"half\n4\tb\n5\ttv 27\"\n";
    let world = unsampled("a", later, "1\t\"red\"\n2\t\n3\t\n");
    world.put("in/0/0.csv", b"1\t\"red\"\n2\t\n3\t\n");
    world.run("sort in out --by 1").fails(1, &QUOTE_OPTIONS);

    let quoted = "k\tq\n1\t\"\"\n2\t\"a#b\"\n3\t\"a#b\"\n4\t\n";
    assert_eq!(
        sorted("a.tsv", quoted, "--by q --unique"),
        "k\tq\n1\t\"\"\n2\t\"a#b\"\n4\t\n"
    );
}

#[test]
fn no_column_of_parquet_gets_the_name_of_another() {
    for header in ["k,v ,v", "k,\" v\",\"v\""] {
        let text = format!("{header}\n2,1,3\n1,2,4\n");
        let words = ["columns 2 and 3", "and `v`", "Rename one"];
        assert_refused("a.csv", &text, "--by k --to parquet", &words);
        assert_refused("a.csv", &text, "--by v", &["spaces around a name"]);
        let kept = format!("{header}\n1,2,4\n2,1,3\n");
        assert_eq!(sorted("a.csv", &text, "--by k"), kept);

        let world = world_with(&[("in/a.csv", &text)]);
        world.run("sort in csv --by k").ok();
        let convert = world.run("sort csv out --by k --to parquet");
        convert.fails(1, &words);
    }
    for (header, last) in [("k,v,v ", "v_3"), ("k, v, v", "v_3"), ("k,v ,w", "w")] {
        let text = format!("{header}\n1,2,4\n");
        assert_eq!(
            sorted("a.csv", &text, "--by k --to parquet"),
            format!("{{\"k\":1,\"v\":2,\"{last}\":4}}\n")
        );
    }
}

#[test]
fn a_line_break_in_the_first_name_of_tsv_does_not_make_a_title() {
    for name in ["\"Total\n(USD)\"", "\"a\r\nb\n\"", "\"a\n\"\"b\"\"\""] {
        let text = format!("{name}\tk\n3\tb\n1\ta\n");
        let expected = format!("{name}\tk\n1\ta\n3\tb\n");
        assert_eq!(sorted("a.tsv", &text, "--by k"), expected);
        assert_eq!(sorted("a", &text, "--by k"), expected);
    }
    let text = "Sales\n\"Total\n(USD)\"\tk\n3\tb\n";
    assert_eq!(
        sorted("a.tsv", text, "--by k --to parquet"),
        "{\"Total\\n(USD)\":3,\"k\":\"b\"}\n"
    );
    // These quotes enclose no name.
    for rows in ["k\tsize\"\n1\t2\n", "k\tsize\n1\t27\"\n"] {
        assert_eq!(sorted("a.tsv", &format!("\"Sales\n{rows}"), "--by k"), rows);
    }
}
