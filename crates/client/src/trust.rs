//! Which of the trusted certificates may vouch for a validator's port.
//!
//! TLS libraries let every trusted certificate sign for every name. A client trusts the ports of many
//! firms, of which any could then pose as any other. Certificates that were given for one validator vouch
//! for it alone. Among those given for all, an authority's vouches for every host, and a port's for the host
//! that it names. But a firm chooses the names in its own certificate, so where they leave a doubt about
//! whose port a host is, they are refused.

use tokio_rustls::rustls::client::verify_server_name;
use tokio_rustls::rustls::pki_types::{CertificateDer, ServerName};
use tokio_rustls::rustls::server::ParsedCertificate;
use x509_cert::der::Decode;
use x509_cert::ext::pkix::BasicConstraints;
use x509_cert::{Certificate, TbsCertificate};

const REMEDY: &str = "remedy: say whose each certificate is: give --ca a folder with 0.pem for \
                      validator 0, and so on, or in a program set `ca_pem_by_validator`";

struct Trusted<'a> {
    der: &'a CertificateDer<'static>,
    fields: TbsCertificate,
}

impl Trusted<'_> {
    fn is_authority(&self) -> bool {
        matches!(self.fields.get(), Ok(Some((_, BasicConstraints { ca: true, .. }))))
    }

    fn names(&self, host: &ServerName) -> bool {
        ParsedCertificate::try_from(self.der).is_ok_and(|it| verify_server_name(&it, host).is_ok())
    }

    /// A renewal with the same key is of the same holder.
    fn has_other_holder_than(&self, other: &Self) -> bool {
        self.fields.subject_public_key_info != other.fields.subject_public_key_info
    }
}

/// Those of the `shared` certificates that vouch for `host`, which is one of all validators' `hosts`.
/// There may be none, and then no connection to it succeeds.
pub fn vouching_for(
    host: &ServerName,
    hosts: &[ServerName],
    shared: &[CertificateDer<'static>],
) -> Result<Vec<CertificateDer<'static>>, String> {
    let parse =
        |der| Some(Trusted { der, fields: Certificate::from_der(der).ok()?.tbs_certificate });
    let usable = Vec::from_iter(shared.iter().filter_map(parse));
    if usable.is_empty() {
        return Err("there is no usable certificate among those to trust".into());
    }
    let vouching = Vec::from_iter(usable.iter().filter(|it| it.is_authority() || it.names(host)));
    if let Some(port) = vouching.iter().find(|it| !it.is_authority()) {
        let subject = &port.fields.subject;
        if let Some(rival) = vouching.iter().find(|it| it.has_other_holder_than(port)) {
            return Err(format!(
                "the trusted certificates `{subject}` and `{}` both name this host or may sign for \
                 it, so the holder of one could pose as the other\n{REMEDY}",
                rival.fields.subject
            ));
        }
        // Where one holder has all ports, there is nobody else to pose as.
        if usable.iter().any(|it| it.has_other_holder_than(port))
            && let Some(other) = hosts.iter().find(|it| *it != host && port.names(it))
        {
            return Err(format!(
                "the trusted certificate `{subject}` names this host and also {}, so its holder \
                 could pose as both validators\n{REMEDY}",
                other.to_str()
            ));
        }
    }
    Ok(vouching.into_iter().map(|it| it.der.clone()).collect())
}
