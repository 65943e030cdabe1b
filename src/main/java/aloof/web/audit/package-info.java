/** For auditors: what left the bank, under which policy, and who read which list. */
package aloof.web.audit;
