# S3's XML bodies took memory that was uncounted, or never given back

## Who found it

The round's opening check of guards and stress.

## How it showed

Ten slow `DeleteObjects` made all large requests get 429. Nine completions of 440,000 empty parts took 900 MiB. And a put with
`%2F` after its bucket was kept whole in memory.

## The cause

The library read these bodies, under a reservation of four times the declared length that never gave way. Parsed, XML can take
thirty times its size. And we looked for the bucket's end before decoding the path, so we took that put for XML, and copied it.

## The fix

`crates/s3/src/admit/xml.rs` reads the body as any upload, through the spool if it is slow. It then counts the tags, refuses more
than 10,000 parts need, and charges for each. The library gets only a body that has passed this. An encoded slash after the bucket
counts as a slash.

## Fixes that failed, and wrong guesses

Limiting the parts by their tag's name would miss other spellings of it.

## What it cost

XML is read before it is parsed, not meanwhile.

## Which test shows it

In `crates/s3/tests/wire/memory.rs`: `slow_xml_leaves_memory_to_others`, `xml_with_more_tags_than_any_request_needs_is_not_parsed`
and `a_put_with_an_encoded_slash_after_its_bucket_is_a_put`.
