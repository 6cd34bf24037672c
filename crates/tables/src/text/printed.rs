//! Finding a member's name in an object that was printed into one field: as JSON, or as Python, DuckDB or Trino do.

/// Whether `field` is an object or a list with a member called `name`, in any case and at any depth.
pub fn has_member(field: &[u8], name: &str) -> bool {
    if !matches!(field.trim_ascii(), [b'{' | b'[', ..]) {
        return false;
    }
    let text = unescaped(&String::from_utf8_lossy(field)).to_lowercase();
    let name = unescaped(name).to_lowercase();
    let is_padding = |it: char| it.is_whitespace() || matches!(it, '"' | '\'');
    text.match_indices(&name).any(|(at, _)| {
        text[..at]
            .trim_end_matches(is_padding)
            .ends_with(['{', ','])
            && text[at + name.len()..]
                .trim_start_matches(is_padding)
                .starts_with([':', '='])
    })
}

/// `text` with the character for each escape such as `\u00df`, and with no backslash.
fn unescaped(text: &str) -> String {
    let mut units = Vec::new();
    for (index, piece) in text.split('\\').enumerate() {
        let digits = piece
            .strip_prefix('u')
            .and_then(|it| it.get(..4))
            .filter(|_| index > 0);
        let unit = digits.and_then(|it| u16::from_str_radix(it, 16).ok());
        units.extend(unit);
        units.extend(piece[if unit.is_some() { 5 } else { 0 }..].encode_utf16());
    }
    String::from_utf16_lossy(&units)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_a_members_whole_name_counts_however_it_is_printed() {
        for (field, expected) in [
            (r#"{"a":1,"Straße" :2}"#, true),
            (r#"[{"stra\u00dfe": NaN}]"#, true),
            (r#"{"a":"{\"straße\":1}"}"#, true),
            ("{'straße': None}", true),
            ("{a=1, straße=2}", true),
            (r#"{"hauptstraße":1,"straßen":2}"#, false),
            (r#"{"a":"straße","b":"\u"}"#, false),
            ("[straße]", false),
            ("a, straße: 1", false),
        ] {
            assert_eq!(has_member(field.as_bytes(), "straße"), expected, "{field}");
        }
    }
}
