# A command that started during a renewal found a key that didn't fit

**Found by** the test of a consortium's life, which then stepped around it.

**Showed as** "is not the key of" from a command beside `aloof setup renew`. A power cut at that moment would leave the pair useless.

**Cause.** The certificate and the key are two files, and were replaced one after the other.

**Fix.** The new key is first written beside the old one, and renamed after the certificate. A reader takes the one that fits, and reads again if the certificate has changed meanwhile. A pause and a retry alone would not cover the power cut.

**Test.** `KeyIssuerTest.aKeyCanBeReadAtEveryMomentOfItsRenewal`. `ConsortiumLifeTest` renews during its commands again.
The first fails if a reader ignores the new key.

**Cost.** One more sync for each key.
