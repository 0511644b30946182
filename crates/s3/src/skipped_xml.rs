//! The library skips CDATA, text where it expects elements, and whatever follows a number's digits. What is left may name
//! other keys, or fewer days, than the client did.

use quick_xml::{Reader, events::Event};
use s3s::{S3Error, S3Result, s3_error};

const NUMBERS: [&str; 6] =
    ["Days", "DaysAfterInitiation", "MaxAgeSeconds", "NewerNoncurrentVersions", "NoncurrentDays", "PartNumber"];
/// With no elements in them, these select every object.
const FILTERS: [&str; 2] = ["Filter", "And"];

#[derive(Default)]
struct Element {
    name: String,
    text: String,
    has_children: bool,
}

impl Element {
    fn check(&self) -> S3Result {
        let (name, text) = (&*self.name, self.text.trim());
        if NUMBERS.contains(&name) && text.parse::<i64>().is_err() {
            return Err(s3_error!(MalformedXML, "{name} must be a whole number"));
        }
        if (self.has_children || FILTERS.contains(&name)) && !text.is_empty() {
            return Err(s3_error!(MalformedXML, "{name} takes only elements, and no text"));
        }
        Ok(())
    }
}

fn malformed(error: quick_xml::Error) -> S3Error {
    s3_error!(MalformedXML, "{error}")
}

pub fn refuse(xml: &[u8]) -> S3Result {
    let (mut reader, mut element, mut outer) = (Reader::from_reader(xml), Element::default(), Vec::new());
    loop {
        match reader.read_event().map_err(malformed)? {
            Event::CData(_) => {
                return Err(s3_error!(NotImplemented, "CDATA is not supported; escape the text instead"));
            }
            Event::Start(tag) => {
                outer.push(Element { has_children: true, ..element });
                element = Element { name: String::from_utf8_lossy(tag.name().0).into(), ..Element::default() };
            }
            Event::Empty(_) => element.has_children = true,
            Event::Text(text) => element.text += &String::from_utf8_lossy(&text),
            Event::GeneralRef(name) => element.text.push(name.resolve_char_ref().map_err(malformed)?.unwrap_or('&')),
            Event::End(_) => std::mem::replace(&mut element, outer.pop().unwrap_or_default()).check()?,
            Event::Eof => return Ok(()),
            _ => {}
        }
    }
}
