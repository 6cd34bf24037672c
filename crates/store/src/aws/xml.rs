//! Believing only answers whose XML is whole.
//!
//! The SDK's reader takes a syntax error for the end of the document, so the start of a listing
//! would pass for all of it.

use aws_sdk_s3::config::interceptors::AfterDeserializationInterceptorContextRef;
use aws_sdk_s3::config::{ConfigBag, Intercept, RuntimeComponents};
use aws_sdk_s3::error::BoxError;

/// Fails each request of an SDK client whose answer has broken XML, as one whose body was cut.
#[derive(Clone, Copy, Debug)]
pub struct WholeXml;

impl Intercept for WholeXml {
    fn name(&self) -> &'static str {
        "WholeXml"
    }

    fn read_after_deserialization(
        &self,
        context: &AfterDeserializationInterceptorContextRef<'_>,
        _: &RuntimeComponents,
        _: &mut ConfigBag,
    ) -> Result<(), BoxError> {
        let response = context.response();
        let body = response.body().bytes().unwrap_or_default();
        Ok(check(response.status().is_success(), body)?)
    }
}

/// Fails if `body` starts as XML and is not well formed. A proxy's page of HTML need not be.
pub(crate) fn check(is_success: bool, body: &[u8]) -> Result<(), String> {
    let body = body.trim_ascii();
    let starts_as = |start: &str| body.iter().zip(start.bytes()).all(|(a, b)| *a == b);
    let is_xml = is_success && starts_as("<") || starts_as("<?xml") || starts_as("<Error");
    if body.is_empty() || !is_xml {
        return Ok(());
    }
    let text = match is_success {
        true => String::from_utf8_lossy(body),
        false => without_odd_characters(body).into(),
    };
    roxmltree::Document::parse(&text)
        .map(drop)
        .map_err(|error| format!("the XML of the answer is cut short or broken ({error})"))
}

/// The text of the element `name` at the top of a whole answer, which may repeat any key. An error has
/// none: it can come inside a 200, and `InvalidPart` names the ETag that it objects to.
pub(crate) fn field(body: &[u8], name: &str) -> Option<String> {
    let text = without_odd_characters(body.trim_ascii());
    let document = roxmltree::Document::parse(&text).ok()?;
    let root = Some(document.root_element()).filter(|it| !it.has_tag_name("Error"))?;
    let mut fields = root.children();
    Some(fields.find(|it| it.has_tag_name(name))?.text()?.to_owned())
}

/// `body` without the characters that a key can have and XML cannot, plain or as references.
fn without_odd_characters(body: &[u8]) -> String {
    let mut text = String::from_utf8_lossy(body).into_owned();
    let controls = ('\0'..' ').filter(|it| !matches!(it, '\t' | '\n' | '\r'));
    for odd in controls.chain(['\u{fffe}', '\u{ffff}']) {
        let code = u32::from(odd);
        for spelling in [
            odd.to_string(),
            format!("&#{code};"),
            format!("&#x{code:x};"),
            format!("&#x{code:X};"),
        ] {
            text = text.replace(&spelling, "");
        }
    }
    text
}
