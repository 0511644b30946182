//! Percent-encoding. Decoding is strict, so that a mistyped key is refused and never taken for another.

use percent_encoding::{AsciiSet, NON_ALPHANUMERIC, percent_decode_str, percent_encode};

const ESCAPED: &AsciiSet = &NON_ALPHANUMERIC.remove(b'-').remove(b'_').remove(b'.').remove(b'~').remove(b'/');

#[derive(Debug, PartialEq, Eq, thiserror::Error)]
pub enum BadEscape {
    #[error("a `%` must be followed by two hexadecimal digits")]
    Malformed,
    #[error("the text is not UTF-8")]
    NotUtf8,
}

/// For a path or a query.
pub fn encode(raw: impl AsRef<[u8]>) -> String {
    percent_encode(raw.as_ref(), ESCAPED).to_string()
}

pub fn unescape(text: &str) -> Result<Vec<u8>, BadEscape> {
    if !text.contains('%') {
        return Ok(text.into());
    }
    let well_formed = |after: &str| after.as_bytes().get(..2).is_some_and(|two| two.iter().all(u8::is_ascii_hexdigit));
    text.split('%').skip(1).all(well_formed).then(|| percent_decode_str(text).collect()).ok_or(BadEscape::Malformed)
}

/// For a path, where `+` is itself.
pub fn decode_text(text: &str) -> Result<String, BadEscape> {
    String::from_utf8(unescape(text)?).map_err(|_| BadEscape::NotUtf8)
}

pub fn encode_pairs<N: AsRef<[u8]>, T: AsRef<[u8]>>(pairs: impl IntoIterator<Item = (N, T)>) -> String {
    let pairs: Vec<_> = pairs.into_iter().map(|(name, text)| format!("{}={}", encode(name), encode(text))).collect();
    pairs.join("&")
}

/// For a query, where `+` is a space.
pub fn decode_pairs(query: &str) -> Result<Vec<(String, String)>, BadEscape> {
    let decode = |text: &str| decode_text(&text.replace('+', " "));
    let pairs = query.split('&').filter(|pair| !pair.is_empty()).map(|pair| pair.split_once('=').unwrap_or((pair, "")));
    pairs.map(|(name, text)| Ok((decode(name)?, decode(text)?))).collect()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn awkward_text_comes_back() {
        for text in ["", "a//b", "+ &=?#", "%2F", "\0\r\n", "é日本"] {
            assert_eq!(decode_text(&encode(text)).unwrap(), text);
            assert_eq!(decode_pairs(&encode_pairs([(text, text)])).unwrap(), [(text.into(), text.into())]);
        }
    }

    #[test]
    fn bad_escapes_are_refused() {
        for text in ["%", "a%2", "%zz", "%%41", "%é"] {
            assert_eq!(decode_text(text), Err(BadEscape::Malformed));
        }
        assert_eq!(decode_text("%ff"), Err(BadEscape::NotUtf8));
    }
}
