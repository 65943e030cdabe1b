/**
 * What a bank lets out, decided at its gateway. {@link aloof.gateway.privacy.Admission} says which
 * runs it joins and {@link aloof.gateway.privacy.RunLimits} how much they may take. Both follow the
 * policy in {@link aloof.gateway.privacy.Disclosures}, which also logs each record before it
 * leaves.
 */
package aloof.gateway.privacy;
