import { useKeys } from '../ui/keys';
import { Shortcut } from '../ui/parts';

type Step = (backward: boolean) => void;

export const useStepKeys = (step: Step) => useKeys({ j: () => step(false), k: () => step(true) });

export const StepButtons = ({ step }: { step: Step }) => (
  <>
    <button type="button" id="step-back" data-repeats onClick={() => step(true)}>
      Back <Shortcut of="k" />
    </button>
    <button type="button" id="step" data-repeats onClick={() => step(false)}>
      Next <Shortcut of="j" />
    </button>
  </>
);

export const StepMessage = ({ text }: { text?: string }) =>
  text && (
    <p className="notice busy" id="step-message" role="status">
      {text}
    </p>
  );
