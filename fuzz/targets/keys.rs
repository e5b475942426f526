//! No bytes prove a payer's key to a port, or a view key that a charter could list. A PKCS#11 URI
//! with a PIN in it is refused.
#![no_main]

use futures::FutureExt;
use tidelog_core::{Binding, MemberKey};
use tidelog_hsm::KeyUri;

libfuzzer_sys::fuzz_target!(|bytes: &[u8]| {
    let mut stream = tokio::io::join(bytes, tokio::io::sink());
    let proven = tidelog_listener::receive_key_proof(&mut stream, &Binding([7; 32]), |_| true)
        .now_or_never();
    for key in proven.unwrap().unwrap_or_default() {
        assert!(matches!(key, MemberKey::View(key) if !key.is_sound()));
    }
    let text = String::from_utf8_lossy(bytes);
    _ = format!("pkcs11:{text}?module-path=m&pin-source=p").parse::<KeyUri>();
    assert!(format!("pkcs11:object=o?{text}&pin-value=1").parse::<KeyUri>().is_err());
});
