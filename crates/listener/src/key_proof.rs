//! The port's end of the proof by which a gateway shows keys of the charter. `tidelog_core` has its
//! format. Whether a key is listed is decided for each request, in `access_list`.

use std::io;

use tidelog_core::{
    Binding, Challenge, Digest, KEY_PROOF_ALPN, KEY_PROOFS_ALPN, KeyOffer, MemberKey, PayerProof,
    PayerPublicKey, Signature, ViewProof,
};
use tokio::io::{AsyncRead, AsyncReadExt, AsyncWrite, AsyncWriteExt};
use tokio_rustls::rustls::{ProtocolVersion, ServerConnection};

/// The binding of a connection whose caller will send a proof. Only TLS 1.3 has one that a node
/// cannot bring about on a second connection.
pub fn binding(tls: &ServerConnection) -> io::Result<Option<Binding>> {
    if !matches!(tls.alpn_protocol(), Some(KEY_PROOF_ALPN | KEY_PROOFS_ALPN)) {
        return Ok(None);
    }
    if tls.protocol_version() != Some(ProtocolVersion::TLSv1_3) {
        return Err(io::Error::other("a key is proven only over TLS 1.3"));
    }
    let exported = tls.export_keying_material([0; 32], Binding::LABEL, None);
    exported.map(|it| Some(Binding(it))).map_err(io::Error::other)
}

/// The keys that the caller proves. It fails if any proof is false. After the first few view keys
/// it passes over those that are not listed, so that a stranger cannot keep it computing.
pub async fn receive_key_proof(
    stream: &mut (impl AsyncRead + AsyncWrite + Unpin),
    binding: &Binding,
    is_listed: impl Fn(MemberKey) -> bool,
) -> io::Result<Vec<MemberKey>> {
    let is_false = || io::Error::other("the proof of a key is false");
    match KeyOffer::from_byte(stream.read_u8().await?).ok_or_else(is_false)? {
        KeyOffer::Nothing => Ok(Vec::new()),
        KeyOffer::Payer => {
            let (mut key, mut signature) = (PayerPublicKey([0; 32]), Signature::BLANK);
            stream.read_exact(&mut key.0).await?;
            stream.read_exact(&mut signature.0).await?;
            let mut connections = vec![Digest::ZERO; stream.read_u8().await?.into()];
            for connection in &mut connections {
                stream.read_exact(&mut connection.0).await?;
            }
            let proof = PayerProof { key, signature, connections };
            Ok(vec![proof.verify(binding).ok_or_else(is_false)?])
        }
        KeyOffer::View => {
            let challenge = Challenge::new(rand::random());
            stream.write_all(&challenge.public).await?;
            stream.flush().await?;
            let count = usize::from(stream.read_u8().await?);
            let mut keys = Vec::new();
            for place in 0..count {
                let mut proof = ViewProof(Default::default());
                stream.read_exact(proof.0.as_flattened_mut()).await?;
                let key = proof.claim();
                if place < ViewProof::MOST || (is_listed(key) && !keys.contains(&key)) {
                    keys.push(proof.verify(&challenge, binding).ok_or_else(is_false)?);
                }
            }
            Ok(keys)
        }
    }
}
