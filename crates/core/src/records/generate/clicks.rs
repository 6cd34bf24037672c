//! Test data for tables: one week of clicks on a web shop, as lines of text.

use std::io::Write;

use super::{Generator, Keys, SplitMix};
use crate::table::Format;

pub(super) const COLUMNS: [&str; 8] = [
    "user_id",
    "ts",
    "event_id",
    "event",
    "url",
    "referrer",
    "duration_ms",
    "query",
];

const EVENTS: [&str; 5] = ["page_view", "scroll", "click", "add_to_cart", "purchase"];
const SECTIONS: [&str; 4] = ["products", "category", "articles", "account"];
const REFERRERS: [Option<&str>; 4] = [None, Some("search"), Some("newsletter"), Some("social")];
/// What visitors search for. CSV must quote some, and JSON must escape one.
const QUERIES: [&str; 4] = ["socks", "boots, size 42", "27\" monitor", "crème brûlée"];

const USERS: u64 = 10_000_000_000;
const WEEK_MILLIS: u64 = 7 * 24 * 3_600_000;

impl Generator {
    /// About how long a click's line is in `format`, with its line ending. Parquet counts as CSV.
    pub fn click_bytes(format: Format) -> u64 {
        match format {
            Format::Jsonl => 202,
            _ => 112,
        }
    }

    /// Appends click `number` as a line of `format`, without a line ending. Plain lines are like
    /// those of TSV, and Parquet is made from CSV.
    pub fn write_click(&self, format: Format, number: u64, out: &mut Vec<u8>) {
        let mut random = self.random(number);
        let user_id = self.user_id(number, &mut random);
        // Clicks arrive in order of time, give or take a minute.
        let arrival = u128::from(WEEK_MILLIS) * u128::from(number) / u128::from(self.records);
        let millis = arrival as u64 + random.below(60_000);
        let (seconds, minutes, hours) = (millis / 1000, millis / 60_000, millis / 3_600_000);
        let event = random.pick(&EVENTS);
        let section = random.pick(&SECTIONS);
        let referrer = random.pick(&REFERRERS);
        let query = (random.below(20) == 0).then(|| random.pick(&QUERIES));

        let mut line = Line::start(format, out);
        line.number(user_id);
        line.plain(format_args!(
            "2026-12-{}T{:02}:{:02}:{:02}.{:03}Z",
            21 + hours / 24,
            hours % 24,
            minutes % 60,
            seconds % 60,
            millis % 1000
        ));
        line.plain(format_args!("{:016x}", random.next()));
        line.text(Some(event));
        line.plain(format_args!(
            "https://shop.example.com/{section}/{}",
            random.zipf(1_000_000)
        ));
        line.text(referrer);
        line.number(random.zipf(600_000));
        line.text(query);
        line.end();
    }

    fn user_id(&self, number: u64, random: &mut SplitMix) -> u64 {
        let nth_user = |n: u64| SplitMix(SplitMix(!self.seed ^ n).next()).below(USERS);
        match self.keys {
            Keys::Zipf => nth_user(random.zipf(1_000_000)),
            Keys::Clickstream => nth_user(random.zipf(50_000_000)),
            Keys::Hot if random.below(10) < 3 => nth_user(0),
            Keys::Uniform | Keys::Hot => random.below(USERS),
            Keys::Equal => nth_user(0),
            Keys::Few => nth_user(random.below(10_000)),
            Keys::Sorted => USERS + number,
            Keys::Reversed => USERS + self.records - 1 - number,
        }
    }
}

/// A line under way, which takes a value for each of the [`COLUMNS`] in turn.
struct Line<'a> {
    format: Format,
    column: usize,
    out: &'a mut Vec<u8>,
}

impl<'a> Line<'a> {
    fn start(format: Format, out: &'a mut Vec<u8>) -> Self {
        Self {
            format,
            column: 0,
            out,
        }
    }

    fn number(&mut self, number: u64) {
        self.field(format_args!("{number}"));
    }

    /// Text that needs no escapes.
    fn plain(&mut self, text: std::fmt::Arguments<'_>) {
        match self.format {
            Format::Jsonl => self.field(format_args!("\"{text}\"")),
            _ => self.field(text),
        }
    }

    fn text(&mut self, text: Option<&str>) {
        match (self.format, text) {
            (Format::Jsonl, text) => self.field(format_args!("{}", serde_json::json!(text))),
            (Format::Csv | Format::Parquet, Some(text)) if text.contains([',', '"']) => {
                self.field(format_args!("\"{}\"", text.replace('"', "\"\"")))
            }
            (_, text) => self.field(format_args!("{}", text.unwrap_or_default())),
        }
    }

    fn field(&mut self, value: std::fmt::Arguments<'_>) {
        let name = COLUMNS[self.column];
        let written = match (self.format, self.column) {
            (Format::Jsonl, 0) => write!(self.out, "{{\"{name}\":{value}"),
            (Format::Jsonl, _) => write!(self.out, ",\"{name}\":{value}"),
            (_, 0) => self.out.write_fmt(value),
            (Format::Tsv | Format::Lines, _) => write!(self.out, "\t{value}"),
            (Format::Csv | Format::Parquet, _) => write!(self.out, ",{value}"),
        };
        written.expect("a vector takes any bytes");
        self.column += 1;
    }

    fn end(self) {
        if self.format == Format::Jsonl {
            self.out.push(b'}');
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn lines(keys: Keys, format: Format) -> Vec<String> {
        let generator = Generator {
            keys,
            seed: 1,
            records: 10_000,
        };
        let line = |number| {
            let mut line = Vec::new();
            generator.write_click(format, number, &mut line);
            String::from_utf8(line).unwrap()
        };
        (0..generator.records).map(line).collect()
    }

    #[test]
    fn lines_have_the_stated_length_on_average() {
        for format in [Format::Csv, Format::Tsv, Format::Jsonl] {
            let lines = lines(Keys::Uniform, format);
            let bytes: usize = lines.iter().map(|line| line.len() + 1).sum();
            let mean = bytes as f64 / lines.len() as f64;
            let stated = Generator::click_bytes(format) as f64;
            assert!((mean - stated).abs() < 1.0, "{format:?}: {mean}");
        }
    }

    #[test]
    fn every_format_has_the_same_values() {
        let [objects, rows] = [Format::Jsonl, Format::Tsv].map(|format| lines(Keys::Hot, format));
        for (object, row) in objects.iter().zip(&rows) {
            let object: serde_json::Value = serde_json::from_str(object).unwrap();
            let values = COLUMNS.map(|name| match &object[name] {
                serde_json::Value::Null => String::new(),
                serde_json::Value::String(text) => text.clone(),
                number => number.to_string(),
            });
            assert_eq!(values.join("\t"), *row);
        }
    }

    #[test]
    fn a_hot_user_has_three_clicks_in_ten() {
        let user = |line: &String| line.split(',').next().unwrap().to_owned();
        let hot = user(&lines(Keys::Equal, Format::Csv)[0]);
        let lines = lines(Keys::Hot, Format::Csv);
        let count = lines.iter().filter(|line| user(line) == hot).count();
        assert!((2_800..3_200).contains(&count), "{count}");
    }
}
