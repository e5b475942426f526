//! The part of RFC 7512 that names one key, its module, and the file with its PIN.

use std::collections::BTreeMap;
use std::path::PathBuf;
use std::str::FromStr;

use percent_encoding::percent_decode_str;

const PATH_ATTRIBUTES: [&str; 7] =
    ["token", "serial", "manufacturer", "model", "object", "id", "type"];
const QUERY_ATTRIBUTES: [&str; 2] = ["module-path", "pin-source"];

/// Where a key is.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct KeyUri {
    /// The label, serial number, manufacturer and model of its token, as far as they are given.
    pub(crate) token: [Option<Vec<u8>>; 4],
    pub(crate) label: Option<Vec<u8>>,
    pub(crate) id: Option<Vec<u8>>,
    pub(crate) module: PathBuf,
    pub(crate) pin_file: PathBuf,
}

/// Why a URI is refused. It quotes nothing of the URI, where a PIN may have been put by mistake.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
#[error(
    "the PKCS#11 URI {0}\nremedy: write it as \
     'pkcs11:token=LABEL;object=LABEL?module-path=/path/module.so&pin-source=/path/file'"
)]
pub struct UriError(&'static str);

impl KeyUri {
    /// What each of them begins with.
    pub const SCHEME: &str = "pkcs11:";
}

impl FromStr for KeyUri {
    type Err = UriError;

    fn from_str(text: &str) -> Result<Self, UriError> {
        let rest = text.strip_prefix(Self::SCHEME).ok_or(UriError("has another scheme"))?;
        let (path, query) = rest.split_once('?').unwrap_or((rest, ""));
        let mut path = attributes(path.split(';'), &PATH_ATTRIBUTES)?;
        let mut query = attributes(query.split('&'), &QUERY_ATTRIBUTES)?;
        let mut file = |name, if_missing| {
            let text = String::from_utf8(query.remove(name).ok_or(UriError(if_missing))?);
            let text = text.map_err(|_| UriError("has a path that is no UTF-8"))?;
            let path = ["file://", "file:"].into_iter().find_map(|it| text.strip_prefix(it));
            Ok(PathBuf::from(path.unwrap_or(&text)))
        };
        let uri = Self {
            token: ["token", "serial", "manufacturer", "model"].map(|it| path.remove(it)),
            label: path.remove("object"),
            id: path.remove("id"),
            module: file("module-path", "has no `module-path`")?,
            pin_file: file("pin-source", "has no `pin-source`")?,
        };
        match uri.label.is_some() || uri.id.is_some() {
            true => Ok(uri),
            false => Err(UriError("has neither `object` nor `id`")),
        }
    }
}

fn attributes<'a>(
    parts: impl Iterator<Item = &'a str>,
    known: &[&str],
) -> Result<BTreeMap<&'a str, Vec<u8>>, UriError> {
    let mut found = BTreeMap::new();
    for part in parts.filter(|it| !it.is_empty()) {
        let (name, value) = part.split_once('=').ok_or(UriError("has a part without `=`"))?;
        if name == "pin-value" {
            return Err(UriError("holds a PIN, which every user of this machine could see"));
        }
        if !known.contains(&name) {
            return Err(UriError(
                "has an attribute other than token, serial, manufacturer, model, object, id and \
                 type before its `?`, or module-path and pin-source after it",
            ));
        }
        if found.insert(name, percent_decode_str(value).collect()).is_some() {
            return Err(UriError("has an attribute twice"));
        }
    }
    Ok(found)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_uri_as_tools_print_it_names_the_token_and_the_key() {
        let text = "pkcs11:model=SoftHSM%20v2;token=acme;id=%01%ff;object=payer;type=private\
                    ?module-path=/lib/m.so&pin-source=file:/etc/pin";
        let expected = KeyUri {
            token: [Some(b"acme".into()), None, None, Some(b"SoftHSM v2".into())],
            label: Some(b"payer".into()),
            id: Some(vec![1, 255]),
            module: "/lib/m.so".into(),
            pin_file: "/etc/pin".into(),
        };
        assert_eq!(text.parse(), Ok(expected));
    }

    #[test]
    fn no_refusal_of_a_uri_quotes_the_pin_in_it() {
        let mistakes = ["pin-value=8642", "pin=8642", "8642", "8642=", "pin-source=8642"];
        for mistake in mistakes {
            let text = format!("pkcs11:object=a?module-path=m&pin-source=p&{mistake}");
            assert!(!text.parse::<KeyUri>().unwrap_err().to_string().contains("8642"));
        }
        assert!("pkcs11:token=a?module-path=m&pin-source=p".parse::<KeyUri>().is_err());
    }
}
