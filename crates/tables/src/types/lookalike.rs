//! Text that people would read as a number, a date or a null, and not expect to be sorted as text.

/// Whether `text` is what databases, R or spreadsheets write for a null or a failed formula, the
/// label of a total, or a unit such as `$` or `[kg]`.
pub fn is_placeholder(text: &[u8]) -> bool {
    const NULLS: &str = r"null none nil \N NA N/A NaT - ? total";
    const FAILURES: &str = "#N/A #DIV/0! #VALUE! #REF! #NAME? #NUM! #NULL!";
    const UNITS: &str = "$ € £ ¥ ₹ %";
    let mut words = [NULLS, FAILURES, UNITS]
        .into_iter()
        .flat_map(|words| words.split(' '));
    let is_bracketed_unit = matches!(text, [b'(', unit @ .., b')'] | [b'[', unit @ .., b']']
        if unit.len() <= 5 && !unit.iter().any(u8::is_ascii_digit));
    let is_accounting_zero = |text: &str| bare_number(text).is_empty() && text.contains('-');
    text.is_empty()
        || is_bracketed_unit
        || str::from_utf8(text).is_ok_and(is_accounting_zero)
        || words.any(|word| word.as_bytes().eq_ignore_ascii_case(text))
}

/// Whether `text` is a number with thousands separators, a decimal comma, a currency or a sign
/// that accountants use.
pub fn is_number(text: &[u8]) -> bool {
    let text = String::from_utf8_lossy(text);
    let digits = bare_number(&text);
    let digits = match digits.split_once(['e', 'E']) {
        Some((digits, power)) if digits.contains(',') && power.parse::<i16>().is_ok() => digits,
        _ => digits,
    };
    let digits = digits.strip_prefix(['.', ',']).unwrap_or(digits);
    let groups: Vec<&str> = digits
        .split([',', '.', ' ', '\'', '’', '\u{a0}', '\u{202f}', '，', '．'])
        .collect();
    // The last group may be a fraction. India groups by two.
    let inner = groups.get(1..groups.len() - 1).unwrap_or_default();
    let is_grouped = |group: &&str| group.len() == 3 || group.len() == 2 && digits.contains(',');
    let is_digit = |c: char| matches!(c, '0'..='9' | '０'..='９');
    let is_address = groups.len() == 4 && digits.matches('.').count() == 3;
    (groups.iter()).all(|group| !group.is_empty() && group.chars().all(is_digit))
        && (inner.is_empty() || groups[0].len() <= 3 && inner.iter().all(is_grouped))
        && !is_address
}

/// A number with a word after it.
pub struct Quantity {
    /// How many characters stand before its fraction.
    pub whole_digits: usize,
    /// Whether the word is surely a unit. `5G` and `1 Low` may be labels.
    pub has_unit: bool,
    /// Whether a space precedes it. `18K` may be a seat.
    pub is_spaced: bool,
}

/// What `text` is, if it is a number and then a unit, or a space and any one word.
pub fn quantity(text: &[u8]) -> Option<Quantity> {
    const UNITS: &str = "mg g kg t lb lbs oz nm µm mm cm m km in ft mi ml l L m2 m² m3 m³ ns us µs ms \
        s sec secs seconds min mins minutes h hr hrs hours d day days w weeks mons months y years B kB KB MB GB TB \
        PB KiB MiB GiB TiB Ki Mi Gi Ti bytes k K M G T bn Hz kHz MHz GHz kbps Mbps Gbps W kW MW Wh kWh \
        MWh V mA mAh ° °C °F km/h m/s mph px pt pcs kcal";
    let text = str::from_utf8(text).ok()?;
    let (number, rest) = text.split_at(text.find(|c: char| c.is_alphabetic() || c == '°')?);
    let is_spaced = number.ends_with(char::is_whitespace);
    let is_unit = UNITS.split(' ').any(|unit| unit == rest);
    let is_word = is_spaced && rest.chars().all(|c| c.is_alphabetic() || "/.".contains(c));
    ((is_unit || is_word) && is_number(number.as_bytes())).then(|| Quantity {
        whole_digits: number.split('.').next().map_or(0, |it| it.trim().len()),
        has_unit: is_unit && (is_spaced || rest.len() > 1),
        is_spaced,
    })
}

/// Whether `text` is a duration as programs or people write it, other than a plain time.
pub fn is_duration(text: &[u8]) -> bool {
    const UNITS: [&str; 10] = [
        "y yr yrs year years",
        "m mo mos mon mons month months",
        "w wk wks week weeks",
        "d day days",
        "h hr hrs hour hours",
        "m min mins minute minutes",
        "s sec secs second seconds",
        "ms msec millisecond milliseconds",
        "µs us usec microsecond microseconds",
        "ns nsec nanosecond nanoseconds",
    ];
    let Ok(text) = str::from_utf8(text) else {
        return false;
    };
    if let Some(rest) = text.trim_start_matches('-').strip_prefix('P') {
        let rest = rest.replace(',', ".");
        let has = |part, units| falling_units(part, units).is_some();
        let (of_date, of_time) = (&["y", "m", "w", "d"], &["h", "m", "s"]);
        return match rest.split_once('T') {
            Some((date, time)) => (date.is_empty() || has(date, of_date)) && has(time, of_time),
            None => has(&rest, of_date),
        };
    }
    let is_time = |time: &str| {
        let time = time.trim_start_matches(['-', '+']);
        time.matches(':').count() == 2 && clock(time.as_bytes()).is_some()
    };
    // Django and .NET give the days no unit. Eight digits are a date.
    let days = text.trim_start_matches('-').split_once([' ', '.']);
    if days
        .is_some_and(|(days, time)| days.len() < 8 && days.parse::<u32>().is_ok() && is_time(time))
    {
        return true;
    }
    let counts = match text.rsplit_once(' ') {
        Some((counts, last)) if last == "ago" || is_time(last) => counts,
        _ if text.starts_with('-') && is_time(text) => return true,
        _ => text,
    };
    let counts = counts.replace(" and ", " ").replace(',', "");
    // Alone, `3d` and `10US` may be codes.
    let is_word = |unit: &String| unit.len() > 1 && unit.contains(char::is_lowercase);
    let has_word = |pair: &[&str]| {
        falling_units(&pair.join(" "), &UNITS).is_some_and(|units| is_word(&units[0]))
    };
    let words = Vec::from_iter(counts.split_whitespace());
    falling_units(&counts, &UNITS).is_some_and(|units| units.len() > 1)
        || !words.is_empty() && words.chunks(2).all(has_word)
}

/// The shape of a `duration` that may as well be a label, such as `01 Mon`, `2025Y01M` or
/// `05 09:30:00`. Values of one shape are in order as text.
pub fn label_shape(duration: &[u8]) -> Option<Vec<u8>> {
    let may_be_label = duration.first()?.is_ascii_digit()
        && (quantity(duration).is_some()
            || duration.iter().map(digit_as_zero).take(5).eq(*b"0000y")
            || duration.iter().any(u8::is_ascii_uppercase)
            || !duration.iter().any(u8::is_ascii_alphabetic));
    let start = duration.split(|&byte| byte == b':').next()?;
    let singular = start.strip_suffix(b"s").unwrap_or(start);
    may_be_label.then(|| singular.iter().map(digit_as_zero).collect())
}

fn digit_as_zero(byte: &u8) -> u8 {
    if byte.is_ascii_digit() { b'0' } else { *byte }
}

/// The units of `text`, if it is like `1m30s` or `2 days 5 hours`: counts, each of a later one of
/// `units` than the last. Each of those lists its spellings.
fn falling_units(text: &str, units: &[&str]) -> Option<Vec<String>> {
    let mut units = units.iter();
    let unit_of = |part: &[char]| {
        let part = String::from_iter(part);
        let (count, unit) = part.split_at(part.find(char::is_alphabetic)?);
        let is_it = |names: &&str| names.split(' ').any(|it| it.eq_ignore_ascii_case(unit));
        (count.trim().parse::<f64>().is_ok() && units.any(is_it)).then(|| unit.to_owned())
    };
    let chars = Vec::from_iter(text.chars());
    let parts = chars.chunk_by(|a, b| !a.is_alphabetic() || b.is_alphabetic());
    let found: Vec<_> = parts.map(unit_of).collect::<Option<_>>()?;
    Some(found).filter(|found| !found.is_empty())
}

/// `text` without the currencies and signs that may stand around a number.
fn bare_number(text: &str) -> &str {
    const CURRENCIES: &str =
        "zł Kč kr kr. Ft lei Rs Rs. USD EUR GBP JPY CHF CAD AUD CNY INR BRL MXN PLN SEK NOK DKK";
    let is_currency = |word: &str| CURRENCIES.split(' ').any(|it| it == word);
    let text = text.trim();
    let first = text.split_once(char::is_whitespace);
    let text = match (first, text.rsplit_once(char::is_whitespace)) {
        (Some((word, rest)), _) | (_, Some((rest, word))) if is_currency(word) => rest,
        _ => (["R$", "US$", "A$", "C$"].iter())
            .find_map(|dollar| text.strip_prefix(dollar))
            .unwrap_or(text),
    };
    text.trim_matches(|c: char| c.is_whitespace() || "$€£¥₹₽₩₺₪元円%+-−()".contains(c))
}

/// Whether `text` starts with a date that would be out of order as text.
pub fn is_date(text: &[u8]) -> bool {
    const MONTHS: &str =
        "january february march april may june july august september october november december";
    const WEEKDAYS: &str = "monday tuesday wednesday thursday friday saturday sunday";
    let is_among = |names: &str, word: &str| {
        word.len() >= 3 && names.split(' ').any(|name| name.starts_with(word))
    };
    let text = String::from_utf8_lossy(&text[..text.len().min(64)]).to_lowercase();
    // A word is a run of digits or of letters, so `05jan2026` has three.
    let words = (text.as_bytes())
        .chunk_by(|a, b| a.is_ascii_digit() == b.is_ascii_digit())
        .flat_map(|run| run.split(|byte| !byte.is_ascii_alphanumeric()))
        .filter_map(|word| str::from_utf8(word).ok())
        .filter(|word| !matches!(*word, "" | "st" | "nd" | "rd" | "th"));
    // For each word: M for a month's name, or else how many digits it has, or else ?.
    let shape: String = (words.skip_while(|word| is_among(WEEKDAYS, word)).take(3))
        .map(|word| match word.len() {
            _ if is_among(MONTHS, word) => 'M',
            digits @ 1..=4 if word.bytes().all(|b| b.is_ascii_digit()) => {
                (b'0' + digits as u8) as char
            }
            _ => '?',
        })
        .collect();
    let has_only = |separator: char| text.matches(separator).count() == 2;
    let is_at_most = |text: &str, most| text.parse().is_ok_and(|it: u8| (1..=most).contains(&it));
    match shape.as_bytes() {
        [b'1' | b'2', b'M', b'2' | b'4'] | [b'M', b'1' | b'2', b'2' | b'4'] => true,
        [b'4', b'M', b'1' | b'2'] | [b'M', b'4'] | [b'4', b'M'] => true,
        [b'M', b'1' | b'2'] | [b'1' | b'2', b'M'] => text.contains(['-', ' ', '/']),
        [b'1' | b'2', b'4'] => text.split_once(['/', '-']).is_some_and(|(month, year)| {
            is_at_most(month, 12) && (year.starts_with("19") || year.starts_with("20"))
        }),
        [b'1' | b'2', b'1' | b'2', b'4'] => ['/', '-', '.'].into_iter().any(|s| text.contains(s)),
        // Times and versions have these shapes too.
        [b'1' | b'2', b'1' | b'2', b'2'] => {
            let is_day = |number| is_at_most(number, 31);
            has_only('/')
                || shape == "222" && has_only('.')
                || has_only('-') && text.split('-').take(2).all(is_day)
        }
        // With the year first, a clock of 12 hours is out of order, and so is a missing zero.
        [b'4', b'2', b'2'] => text.ends_with(" am") || text.ends_with(" pm"),
        [b'4', b'1' | b'2', b'1' | b'2'] => text.starts_with("19") || text.starts_with("20"),
        _ => false,
    }
}

/// Whether `text` starts with digits in the form `YYYY-MM-DD`.
pub fn is_timestamp(text: &[u8]) -> bool {
    text.iter().map(digit_as_zero).take(10).eq(*b"0000-00-00")
}

/// How a value that is no timestamp tells the time.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Clock {
    /// Like `09:30:00`, which sorts rightly as text.
    Orderly,
    /// Like `9:30`, `01:10 EST` or `2026-01-05 09:30:00 Europe/Paris`, which does not.
    Disorderly,
}

/// How `text` tells the time, if it is a time of day, perhaps after a date and before a zone.
pub fn clock(text: &[u8]) -> Option<Clock> {
    let text = str::from_utf8(text).ok()?;
    let is_made_of = |text: &str, marks: &str| {
        !text.is_empty() && (text.chars()).all(|c| c.is_ascii_digit() || marks.contains(c))
    };
    let (date, rest) = match text.split_once(['T', ' ']) {
        Some((date, rest)) if date.len() >= 8 && is_made_of(date, "-/.") => (Some(date), rest),
        _ => (None, text),
    };
    let zone = rest.trim_start_matches(|c: char| c.is_ascii_digit() || ":.,".contains(c));
    let time = &rest[..rest.len() - zone.len()];
    let has_long_hours = || {
        time.split_once(':').is_some_and(|(hours, rest)| {
            hours.len() > 2
                && is_made_of(hours, "")
                && matches!(
                    rest.as_bytes(),
                    [b'0'..=b'5', _, b':', b'0'..=b'5', _]
                        | [b'0'..=b'5', _, b':', b'0'..=b'5', _, b'.', ..]
                )
        })
    };
    let is_padded = match time.as_bytes() {
        [b'0'..=b'9', b':', b'0'..=b'5', b'0'..=b'9', after @ ..] if ends_minutes(after) => false,
        [
            b'0'..=b'9',
            b'0'..=b'9',
            b':',
            b'0'..=b'5',
            b'0'..=b'9',
            after @ ..,
        ] if ends_minutes(after) => true,
        // A duration of a hundred hours or more.
        _ if has_long_hours() => false,
        // ISO 8601's basic form, such as `20260105T093000`.
        _ if date.is_some_and(|date| text[date.len()..].starts_with('T')) && time.len() >= 6 => {
            true
        }
        _ => return None,
    };
    let is_zone = |word: &str| {
        let name = word.trim_end_matches(|c: char| c.is_ascii_digit() || "+-:".contains(c));
        name.len() <= 4 && name.chars().all(|c| c.is_ascii_uppercase())
            || name.starts_with(|c: char| c.is_ascii_uppercase()) && name.contains('/')
            || matches!(name, "am" | "pm" | "a.m." | "p.m.")
    };
    let zone = zone
        .trim_end_matches(" Standard Time")
        .trim_end_matches(" Daylight Time");
    // One word after a date and a time, such as `Eastern` or `est`, can hardly be anything else.
    let is_named = zone.len() < rest.len() - time.len()
        || date.is_some() && zone.trim().chars().all(|c| c.is_ascii_alphabetic());
    let mut words = zone.split([' ', '[', ']', '(', ')']);
    if !is_named && !words.all(is_zone) {
        return None;
    }
    Some(match zone.trim() {
        "" | "Z" | "UTC" | "GMT" if is_padded => Clock::Orderly,
        _ => Clock::Disorderly,
    })
}

/// Whether nothing follows the minutes of a time but its seconds, and perhaps their fraction.
fn ends_minutes(after: &[u8]) -> bool {
    matches!(after, [] | [b':', _, _] | [b':', _, _, b'.' | b',', ..])
}
