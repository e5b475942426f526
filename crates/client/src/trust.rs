//! Which of the trusted certificates may vouch for a host.
//!
//! TLS libraries let every trusted certificate sign for every name. A client trusts the ports of many
//! firms, of which any could then pose as any other. So only an authority's certificate vouches for all
//! hosts, and any other only for those that it names.

use tokio_rustls::rustls::RootCertStore;
use tokio_rustls::rustls::client::verify_server_name;
use tokio_rustls::rustls::pki_types::{CertificateDer, ServerName};
use tokio_rustls::rustls::server::ParsedCertificate;
use x509_cert::der::Decode;
use x509_cert::ext::pkix::{BasicConstraints, SubjectAltName};
use x509_cert::{Certificate, TbsCertificate};

/// Those of `trusted` that vouch for `host`. There may be none, and then no connection to it succeeds.
pub fn roots(trusted: &[CertificateDer], host: &ServerName) -> Result<RootCertStore, String> {
    let fields = |der: &[u8]| Certificate::from_der(der).ok().map(|it| it.tbs_certificate);
    let usable = Vec::from_iter(trusted.iter().filter_map(|der| Some((der, fields(der)?))));
    if usable.is_empty() {
        return Err("there is no usable certificate among those to trust".into());
    }
    let (authorities, mut ports): (Vec<_>, Vec<_>) =
        usable.into_iter().partition(|(_, fields)| is_authority(fields));
    ports.retain(|(der, _)| {
        ParsedCertificate::try_from(*der).is_ok_and(|it| verify_server_name(&it, host).is_ok())
    });
    // A firm could list another's host beside its own. A renewal has the same names as before.
    if let [(_, first), others @ ..] = &ports[..]
        && let Some((_, other)) = others.iter().find(|(_, it)| !have_same_names(first, it))
    {
        return Err(format!(
            "the trusted certificates `{}` and `{}` both name this host, and differ in their other \
             names; keep only that of the firm whose port this is",
            first.subject, other.subject
        ));
    }
    let mut roots = RootCertStore::empty();
    roots.add_parsable_certificates(authorities.into_iter().chain(ports).map(|it| it.0.clone()));
    Ok(roots)
}

fn is_authority(fields: &TbsCertificate) -> bool {
    matches!(fields.get(), Ok(Some((_, BasicConstraints { ca: true, .. }))))
}

fn have_same_names(one: &TbsCertificate, other: &TbsCertificate) -> bool {
    let names = |it: &TbsCertificate| match it.get() {
        Ok(Some((_, SubjectAltName(names)))) => names,
        _ => Vec::new(),
    };
    let (ones, others) = (names(one), names(other));
    ones.iter().all(|it| others.contains(it)) && others.iter().all(|it| ones.contains(it))
}
