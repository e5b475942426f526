# The exporter refuses three rare kinds of certificate (partly open)

**Found by** an independent test of [the fix for channel binding](exporter-blames-the-password.md), as a lead.

## How it showed

Twenty kinds of certificate were tried on PostgreSQL 15, each with TLS 1.2 and 1.3, and with channel binding required and preferred. Channel binding was not at fault: it works with RSA-PSS and with P-521.
Three kinds failed in the handshake, and the remedy wrongly said to name the authority, or to turn TLS off.

| kind | cause |
| --- | --- |
| The server's key is on P-521, and it speaks only TLS 1.2. | There the client must offer that curve for key exchange too, and rustls does not. |
| The authority's key is of the type RSA-PSS. | webpki takes only plain RSA keys. |
| A signature with RSA-PSS has the longest salt, which is OpenSSL 3.0's default for that padding. | webpki takes only a salt as long as the hash. |

## What was done

The remedy now names the cause, and the manual lists the kinds that work. The refusals stay. They lose nothing, and come at the first connection.
To accept these kinds would take signature checks of our own, or OpenSSL as a second TLS library.

## Tests

`channel_binding_works_with_a_key_on_p_521` passes. `a_certificate_that_is_signed_with_rsa_pss_and_the_longest_salt_is_accepted` checks the remedy, and is expected to fail after that.
