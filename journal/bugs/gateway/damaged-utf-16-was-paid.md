# A cut UTF-16 file paid a cut amount

## How it showed
An independent test of the clients gave `submit --lines --key` a UTF-16 file whose copy had broken off inside a character. It paid `pay carol 10` and a replacement character in place of `pay carol 1000`, and exited with 0.

## Cause
The decoder replaced what it could not decode. And the lines before a bad one were paid before that was found.

## Fix
Such bytes now come out as invalid UTF-8, which every reader of text refuses. A file is checked whole before its first line is sent, which reads it twice. A pipe can be read only once, so there the run ends at the bad line.

`encoding_rs_io` has no strict mode. `encoding_rs_rw` has, but by its code it takes a read that yields no character for the end, so a pipe that sends its byte order mark alone would be empty. So a small reader drives `encoding_rs` itself.

## Test
`no_line_of_a_file_is_paid_if_some_of_it_cannot_be_decoded`, and the test in `decoded_text.rs`
