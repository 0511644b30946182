# A mirror doubled a null version where no rule was left

**Who found it.** The model of two sites, in two of about 250 seeds.

**How it showed.** A client overwrote or deleted a mirrored value at the target, whose rule kept it. Once that rule was gone, the mirror copied the value again. The key then had two versions with one id.

**Cause.** A value that no rule had touched was copied with no id if the target had no rule either, so nothing looked for its twin. But kept versions outlive their rule.

**Fix.** It brings its id wherever the range has ever kept a version.

**Test.** `a_null_version_that_is_mirrored_again_replaces_its_kept_twin_though_the_rule_has_gone`.

**Cost.** A search of the key's history for each such mirrored put, in those ranges only.
