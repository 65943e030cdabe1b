# A renewal in the second of an HTTPS certificate spared it

`KeyIssuerTest` failed once in a full run. A revocation takes back the HTTPS certificates that start before the machine's new certificate, and starts count in whole seconds.
The new one started after the machine's last, but not after its last HTTPS certificate. So one that was issued in the renewal's own second stayed valid.

It now starts after both. The new test waits for a second to begin, and failed before the fix.
