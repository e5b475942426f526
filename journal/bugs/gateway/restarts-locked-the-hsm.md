# Restarts with a wrong PIN locked the HSM's token

**Found by** an independent test against outside systems, run by a model.

**How it showed.** The PIN's file was wrong, and so was `--audit-log`. The unit restarted the gateway every 2 s, and the third start locked the token.

**Cause.** A refusal was remembered only in memory, and the token's own warning was not read.

**Fix.** The gateway notes in its folder when the refused file was written, and tries it again only once it is rewritten, or the URI names another token. An independent test of the first fix showed the need for the second. No command logs in to a token that has one try left, which also covers a PIN's file that is made anew for each start. Two errors of modules that the same test had read of are now passed on or borne: a failing `C_GetTokenInfo`, and a module that stays initialised.

**Cost.** A token with one try left needs a login with its maker's tools, even if the PIN is right by then.

**Test.** `restarts_try_a_wrong_pin_once_and_never_spend_a_tokens_last_try`.
