//! Text that people would read as a number, a date or a null, and not expect to be sorted as text.

/// Whether `text` is what databases, R or spreadsheets write for a null, or the label of a total.
pub fn is_placeholder(text: &[u8]) -> bool {
    let words = [
        "", "null", "none", "nil", "\\N", "NA", "N/A", "#N/A", "NaT", "-", "?", "total",
    ];
    words
        .iter()
        .any(|word| word.as_bytes().eq_ignore_ascii_case(text))
}

/// Whether `text` is a number with thousands separators, a decimal comma, a currency or a sign
/// that accountants use.
pub fn is_number(text: &[u8]) -> bool {
    let text = String::from_utf8_lossy(text);
    let digits = text.trim_matches(|c: char| c.is_whitespace() || "$€£¥₹%+-−()".contains(c));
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

/// Whether `text` has a day, a month and a year near its start, in any order.
pub fn is_date(text: &[u8]) -> bool {
    const MONTHS: &str =
        "january february march april may june july august september october november december";
    const WEEKDAYS: &str = "monday tuesday wednesday thursday friday saturday sunday";
    let is_among = |names: &str, word: &str| {
        word.len() >= 3 && names.split(' ').any(|name| name.starts_with(word))
    };
    let text = String::from_utf8_lossy(&text[..text.len().min(64)]).to_lowercase();
    let words = text
        .split(|c: char| !c.is_alphanumeric())
        .filter(|word| !word.is_empty());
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
    match shape.as_bytes() {
        [b'1' | b'2', b'M', b'2' | b'4'] | [b'M', b'1' | b'2', b'2' | b'4'] => true,
        [b'1' | b'2', b'1' | b'2', b'4'] => ['/', '-', '.'].into_iter().any(|s| text.contains(s)),
        // Times and versions have these shapes too.
        [b'1' | b'2', b'1' | b'2', b'2'] => has_only('/') || shape == "222" && has_only('.'),
        // With the year first, only a clock of 12 hours is out of order as text.
        [b'4', b'1' | b'2', b'1' | b'2'] => text.ends_with(" am") || text.ends_with(" pm"),
        _ => false,
    }
}

/// Whether `text` starts with digits in the form `YYYY-MM-DD`.
pub fn is_timestamp(text: &[u8]) -> bool {
    let form = |byte: &u8| if byte.is_ascii_digit() { b'0' } else { *byte };
    text.iter().map(form).take(10).eq(*b"0000-00-00")
}
