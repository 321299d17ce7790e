# One odd client id made every statement fail to verify

## Found

By an independent test of the command line, the Rust library and the HTTP API, with the script `api-client-id-spoils-statement`.

## How it showed

After an order whose client id held a NUL, or a line that began with a brace, `verify` refused every statement that reached back to it.

## Cause

The kind of a file was told from all of its text: a NUL anywhere meant binary, and any line that began with a brace meant JSON.

## Fix

A file that starts with a statement's column names is a statement, whatever follows. New statements escape control characters, which a spreadsheet may drop and a terminal obey. `verify` takes a cell in either form, so the files that had failed now verify.

## Cost

None.

## Test

`a_statement_verifies_whatever_its_client_ids_hold` in `crates/client/tests/whole.rs`.

## Tried, and left

Refusing such ids would not help the accounts whose history already has one.
