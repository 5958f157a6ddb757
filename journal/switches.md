# Switches that are off by default

A comment beside each says what it gains, why it is off and when to turn it on, and names its page here. Three had no page, because nothing about them was measured:

| switch | why it is off |
|---|---|
| `tls.cluster = always` | TLS comes on by itself once a node is off loopback. On one machine it would only make the first `psql` need a certificate. |
| `tls.certificate` and `tls.key` | Only the operator has a certificate that their clients trust. |
| `store.encryption` and `store.kms_key` | A bucket applies its own default, and a service without KMS refuses uploads that ask for it. They have not run against Amazon S3. |

No optimisation is switched off. Options that only choose what one command does, such as `--json`, `--keep` or `--feeds`, are described by `--help`.
