# A PEM file silently lost a certificate

**How it showed.** A file of two authorities began with a byte order mark, or had no line end between them. The first or second was dropped, and connections failed as from an unknown issuer.

**Cause.** rustls looks for `-----BEGIN` only at the start of a line, and the client also ignored each section that failed. Four places read PEM, each in its own way, and three read text.

**Fix.** The crate `text` reads all files that people save. It counts the `BEGIN` and `END` lines against the sections that it got, so none can go missing.

**Tests.** Those in `crates/text`.
